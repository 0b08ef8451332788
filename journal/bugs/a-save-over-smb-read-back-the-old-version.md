# A save over SMB read back the old version

**Found by** a tester (a model), with Linux's own client and no fault, while checking the fixes of [a save](a-save-over-smb-lost-both-versions.md) and [a delete](an-smb-delete-took-a-later-render.md). Those fixes brought it in.

**How it showed.** A viewer had a file open. A program on the same workstation saved it, by a rename or by `rm` and a new file, with no error. Each open there then read the old bytes, so three edits left `0 3` for `0 1 2 3`.
A job's replace had always had that effect, and an open with `O_TRUNC` then said `ESTALE`, but had emptied the job's new file.

**Cause.** The client finds its handles by path (`cifs_get_readable_path`). It sends a name's lookup through such a handle (`smb2_query_path_info`), and gives the handle to the next program that opens the name alike.

**Fix.** While its name has another file, a handle of Linux's counts as closed for queries (`orphans.c` in [the module](../decisions/gateway-modules.md)). So the lookup fails, before any open or truncation.
If that client deleted or replaced the file itself, the handle's reads and changes fail too, since the client may trust its cache and send no lookup. Linux's handles are known by the generic rights that they ask for.

At first the name was Samba's. [Another tester](../checks/a-tester-on-old-smb-handles.md) saved from a second workstation with a backup, as editors do. Samba then gives the old handle the backup's name, and its client does not, so an edit was lost in silence.
Now each handle keeps the name that it was opened by, and follows only its own connection's renames. That takes two passes over that connection's handles for each change of attributes.

**Options that we left.**

- To answer the query with the new file's attributes. The open would still get the old handle, and the old bytes.
- To fail every handle whose name is gone. That breaks scratch files, which programs delete as soon as they have opened them.
- To undo the two fixes. Each of the old bugs destroyed a file.
- To cut the connection, which makes the client drop its handles. All its other files and locks would go too.

**Cost.** Until the old file is closed, the name gives `EBADF` on that workstation, and so does the viewer's `fstat`. That includes a short reader whose file a job replaces between its `open` and its `fstat`.
After a save from that workstation, the viewer's reads fail as well. Each query through an open handle takes a `stat` and an `fstat` more.

**What is left.** After a job's replace, a client that is mounted without `actimeo=0` can open the old version for as long as it trusts its cache, which is 1 s. After a job's delete, the name seems to exist there until the viewer closes it.
A fresh open of that name for writing may then write into the old file, which has no test.
**`(rm f; filter >f) <f` gets `EBADF` and leaves `f` empty,** so both versions are lost. They were before these fixes too, by another error. The fix stays, since the loss that it ends was silent.
The testers' scripts pass with Samba 4.17 and 4.22.

**Tests.** In `tests/workstations/open_files.rs`: `after_its_own_save_linuxs_smb_client_is_not_shown_the_old_version`, `after_a_jobs_save_linuxs_smb_client_is_not_shown_the_old_version`, `nor_after_another_clients_save_that_keeps_a_backup`. `a_program_reads_what_it_has_unlinked_…` is expected to fail.
