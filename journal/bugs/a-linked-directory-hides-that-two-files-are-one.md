# Over SMB, a linked directory hid that two files are one

**Found by** the checker of [a tester (a model)](../checks/clients-and-programs-at-23b594c7.md), with Linux 6.12, Samba 4.17 and 4.22, and no fault.

**How it showed.** `latest` is a symbolic link to `v1`. On a workstation, `cp latest/f v1/f` emptied the file, where it should refuse.

**Cause.** Samba shows the link as a directory with its target's number. Linux cannot have a directory under two names, so it stops using the server's numbers on that mount (`cifs_autodisable_serverino`), and makes up its own.

It took no link to a directory. A job's `mv v1 v2` had the same effect on a workstation that had seen `v1`. After either, `cp f l` emptied `f` wherever `l` was a link to it.

| Option | Outcome |
|---|---|
| `follow symlinks = no` | It would take every link away, and leave the rename. |
| A number of its own for each directory that is reached through a link | It would leave the rename too. And a directory whose number changes is stale for the programs in it. |
| **Another time of birth in each reply** | Chosen. `cifs_find_inode` takes a directory for one that it has only if that time is equal too. It is not compared when a known name is checked. |

**Fix.** For Linux's client, the fraction of the second of a directory's birth is a counter (`births.c` in [the module](../decisions/gateway-modules.md)). That client is known by the process numbers in its requests.
With the real client, seven ways to a second name now keep the numbers, with Samba 4.17 and 4.22, and `cp` refuses.

**Cost.** That fraction is made up on Linux workstations. A program there whose directory a job has moved gets `ENOENT` until it enters that again. Before, that also ended if another program happened to look up the old name, and then the new one.
The counter has ten million values, so one in that many second names still ends the numbers.

**What it uncovered.** Two paths now lead to one of the client's inodes. A viewer had `v1/g` open, and a save there renamed `latest/g` to a backup. The module let the viewer's handle follow that rename, though its client did not.
The next save of `v1/g` emptied it, and said `ESTALE`. Now a handle follows only a rename of the very path that it was opened by. So the name gives `EBADF` until the viewer closes it, as after a job's save.

258 pairs of a program and a change under either path were then compared with tmpfs, beside a viewer. 178 were right, and 80 failed with nothing changed. Before, 190 were right, 67 failed, and one was wrong in silence.

**Tests.** In `tests/workstations/open_files.rs`: `a_linked_directory_does_not_make_linuxs_smb_client_give_up_file_numbers` and `nor_after_its_own_save_with_a_backup_through_a_link`.
The first used to ask for two numbers, which is only one of the ways to satisfy the client. It now asks what `cifs_find_inode` does, and also of subdirectories, listings and a rename.
