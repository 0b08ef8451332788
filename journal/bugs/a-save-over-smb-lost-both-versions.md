# A save over SMB lost both versions

**Found by** a tester (a model), with Linux's own client and no fault.

**How it showed.** `sed -i` or `rsync` onto a file that another program on that workstation had open failed, and then the name was gone.

**Cause.** Samba 4.17 refuses to rename onto a file that the same connection has open, and 4.22 onto one that any has. On `EACCES` the client unlinks the target and tries again (`cifs_rename2`).
That unlink [was only pending](an-smb-delete-took-a-later-render.md), so the second try failed too, and the program removed its temporary file.

**Fix.** No setting bears on it, and the node sees no request. [The module](../decisions/gateway-modules.md) lets the rename through, in one step, unless a handle of that connection does not share deletion.
At first the workstation then [read back the old version](a-save-over-smb-read-back-the-old-version.md).

## Any denied rename deleted its target

**Found** while looking for the same mistake: a rename out of a directory that the user may not write said `EACCES`, and the target was gone.

**Fix.** Linux sends the open, the rename and the close in one message, and asks only for the right to delete. A denial of such an open or its rename becomes `STATUS_MEDIA_WRITE_PROTECTED`, which is `EROFS` there.
**Wrong guess:** that `STATUS_PRIVILEGE_NOT_HELD` would be `EPERM`. Both 6.1 and 6.12 make `EIO` of it.

**Cost.** That error's name misleads, and a denied `rmdir` from Linux, whose open is the same, gets it too. With 4.22, a handle of another connection no longer keeps a rename off its file, as with 4.17.

**Tests.** In `tests/workstations/open_files.rs`: `an_smb_client_saves_onto_a_file_that_it_has_open_unless_that_handle_forbids_it`, `a_refused_rename_does_not_make_linuxs_smb_client_delete_the_target`.
