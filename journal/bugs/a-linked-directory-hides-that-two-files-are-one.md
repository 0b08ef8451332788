# Over SMB, a linked directory hides that two files are one

**Open. Found by** the checker of [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md), with Linux 6.12, Samba 4.17 and 4.22, and no fault.

**How it shows.** `latest` is a symbolic link to `v1`. On a workstation, `cp latest/f v1/f` empties the file, where it should refuse.

**Cause.** Samba shows the link as a directory with its target's number. Linux cannot have a directory under two names, so it stops using the server's numbers on that mount (`cifs_autodisable_serverino`), and makes up its own.

**No fix has been tried.** The module could give each directory that is reached through a link a number of its own, in opens, queries and listings. `follow symlinks = no` would take every link away.

**Test.** `a_linked_directory_does_not_make_linuxs_smb_client_give_up_file_numbers` in `tests/workstations/open_files.rs` is expected to fail.
