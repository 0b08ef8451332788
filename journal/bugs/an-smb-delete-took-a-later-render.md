# An SMB delete took a later render

**Found by** a tester (a model), with Linux's own client and no fault.

**How it showed.** `rm` of a frame that a viewer had open succeeded, but jobs still saw the name. One rendered the frame again and synced it. The viewer's close then deleted that.

**Cause.** Samba marks the file, and unlinks it at the last close. It keeps its own clients from the name meanwhile, but not jobs.

**Fix.** No setting changes that, and the node hears of nothing before the `unlinkat`. So [the module](../decisions/gateway-modules.md) answers `has_other_nonposix_opens`: the name goes at the close of the handle that has asked, and at no other.
Samba does much the same for clients with POSIX extensions. To spare a file that has changed since was rejected: jobs would still see a name that the client was told is gone.

**Cost.** A file that a Windows program has opened to be deleted on close goes at that handle's close, though others are open. A client that marks a file and keeps its handle deletes the file as it is at the close.

**Tests.** `an_smb_delete_of_an_open_file_spares_what_a_job_renders_afterwards` in `tests/workstations/open_files.rs`. The one after it guards against deleting at any close.
