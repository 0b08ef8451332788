# Linux's own clients, and real programs, at `23b594c7`

A tester (a model) tried the release build for 40 minutes, on two to four cores of a busy machine. The gateway ran Ganesha 5.9 and Samba 4.17, with the shipped configurations and modules.
The workstations were emulated guests with Linux 6.12, mounted with the manual's options. The scripts are not in the repository.

## Finds

All are at the gateways, and each passed with its trigger left out. None reports an error, and only 4 and 7 take a fault.
Finds 1 to 4 also show with Linux 6.1. Finds 1, 2, 5 and 7 also show with Samba 4.22. Finds 3 and 4 also show when the server has a local disk.

| | Promise | What happens | Likely cause |
|---|---|---|---|
| 1 | O23, B1 | A viewer has `latest/f` open over SMB, and a job points the link `latest` from `v1` to `v2`. Each open there still reads `v1/f`, an edit drops the new version, and a write in place lands in `v1`. With 4.22 a link to a file does the same. | `orphans.c` keeps Samba's name, in which links are resolved. It needs the name that the client sent. |
| 2 | O23, B1 | A viewer has `f` open over SMB. A job renames it to `f.old`, and writes a new `f`. While `f.old` is open there too, `f` gives the old bytes, and an edit drops the job's. `cmp f.old f` says 0 with the viewer alone. | The client asks through any handle of the file, and the module judges only that handle's name. |
| 3 | O23, B1, B9 | A viewer has read a file over NFS, and keeps it open. A job rewrites it. A fresh open for writing there gets the old bytes, and a small write puts the whole old page back. `noac` does not help. A lock does. | `nfs_update_inode` passes over a change while the file has writers. The manual says that each open checks. |
| 4 | C14 | An SMB listing ends early if `smbd` dies during it. `rsync --delete` ended with 0, and deleted 1,183 of its copy's 1,500 files. A kill of the node alone does no harm. | `find_cifs_entry` says `ENOENT` for any failure, which glibc takes for the end. |
| 5 | O23 | Two programs on a workstation have read locks on all of a file over SMB. One unlocks, and a job gets an exclusive `flock`. | They share a handle, and `our_unlock` ends its `flock` at the first unlock. |
| 6 | O23, C6 | A file's `mtime` lies ahead. A rewrite that keeps the size and that time is not seen over NFS. | Ganesha seems to take the later of `mtime` and `ctime` as the change attribute. |
| 7 | D14, C14 | Over SMB, a directory with one damaged block is empty. A file with a damaged inode is left out, so `tar` ends with 0 without it. Jobs and NFS get `EIO`. | Not traced. Samba seems to take an error for the end, and to skip a name that it cannot `stat`. |

[An earlier lead](a-tester-on-old-smb-handles.md#leads) is real too. While a program has a file open over SMB, and a job has deleted or moved it, a fresh open of that name writes into the old file.

## What held

The nodes' faults were kills of one, two or all, reloads, pauses and cuts from the disk.

| Trial | Outcome |
|---|---|
| rsync, tar, cp, git, SQLite, make, Python, `tail -f`, shared logs and scripts on three nodes, compared with tmpfs | 1,235 jobs through 222 faults, a third of the time on a `nasty` disk. None failed, and no output was wrong. |
| 29 kinds of call through open descriptors on two nodes, compared with tmpfs, under signals and `SIGSTOP` | 98,000 calls through 104 faults. None differed. |
| The render example, with upgrades and three cuts | 100 frames were right. |
| Programs over NFS 4.1 while Ganesha and its node were killed | 89 jobs through 18 faults. All were right. |
| The same over SMB, with and without `cache=none` | Many failed with an error. Of 241 that ended with 0, three were wrong, by find 4. |
| NFS 4.0 and 4.1 on two gateways, beside a job, against a model | 3,500 steps through 48 faults. One differed, and led to find 3. With files held open for writing, and no fault, 13 of 3,000 did. |
| 353 random histories over SMB with open files, without links or calls on absent names | None gave a wrong answer in silence. |
| Listings while a job replaces the files | 4,100 were whole, over NFS and SMB. |
| A quota that is reached over NFS and SMB | Each program that checks its `close` failed. |
| A lock that is lost in an outage of 8 s | Neither client's write to that file landed. |

## Leads

- Once an SMB `rm` seemed to succeed and leave its file, and once a `rename`. Programs there had files open that a job had moved. Neither was repeated or traced.
- Over SMB, another program's `LOCK_UN` ends an `flock`, as its `close` is known to. With `cache=none`, a refused `write` can return 0. SQLite says that its database is locked. Each was tried once.
- Over NFS, a program that reads a file, and writes one page after a job has written another, leaves that page stale for later opens. It was tried once, and looks like find 3.
- Not tried: names that differ only in case, nodes with different clocks, a gateway's address that moves, full volumes, Windows and Macs.
