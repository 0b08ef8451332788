# Over SMB, every file dated from 1970

**Found by** a tester (a model).

**How it showed.** Each query of a file gave 1 January 1970. And while one client had a file open, others' opens showed the time of that first open, whatever a job had written since.

**Cause.** Samba keeps the time of writing with its share modes, and prefers that to `fstat`'s. `smbd getinfo ask sharemode = no` was meant to stop that. But Samba 4.17 then leaves that time at zero, and takes it for a true one. Opens never heed the setting.
The tests took times only from listings.

**Fix.** The setting is gone. [Samba's module](../decisions/gateway-modules.md) answers `get_share_mode_write_time` with "none", so every reply has the file's own time.

**Cost.** Windows expects a time that it has set to stay while it goes on writing. It now shows again only at the close, when Samba stores it.

**Test.** `each_smb_reply_has_the_time_that_stat_gives` in `tests/workstations/publishing.rs`: opens, listings, three kinds of query and closes, for a file and a directory.

## It also set wrong ones

**Found by** a tester (a model), once: Samba overwrote a time that a job had set just after a client's write.

**Cause.** Samba dates a file anew 2 s after a write, at a flush and at the close. And a time that the client has set is set again at the close, which hid a job's write in between from `make` and `rsync`.

**Fix.** The module leaves out the first three, since the write itself dates the file. It lets the last happen only if the client has written since it set the time.

**What is left.** In that case the client's time still wins over a job's write between it and the close. Windows relies on that when it sets a copy's time first.

**Test.** `an_smb_close_leaves_a_file_the_time_that_a_job_has_given_it` in `tests/workstations/open_files.rs`.
