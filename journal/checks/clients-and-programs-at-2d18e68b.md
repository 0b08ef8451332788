# Linux's own clients, and real programs, at `2d18e68b`

A tester (a model) tried the release build for an hour, on three cores of a busy machine. The gateway ran Ganesha 5.9 and Samba 4.17 with the shipped configurations.
The workstations were emulated guests with Linux 6.12 and 6.1, mounted with the manual's options. Causes come from reading. The scripts are not in the repository.

## Finds

Each repeated, and passed with its trigger left out. Finds 1 to 4 take no fault. Finds 2 to 4 also show when Samba serves a local disk.

| | Promise | What happens | Cause, and what could end it |
|---|---|---|---|
| 1 | O23 | A job and a workstation both get an exclusive `flock`. 80 increments give 51 to 55, over NFS and SMB. | The client sends a lock of all bytes, and the server takes that by `fcntl`. An exported node could have such a lock exclude `flock` too. |
| 2 | B1, C9 | An artist deletes a frame over SMB while a viewer has it open. Jobs still see the name. One renders it again and syncs it. The viewer's close deletes that. | Samba unlinks at the last close. The module spares only a file that was replaced. It could unlink at once. |
| 3 | B1, C15 | `sed -i` or `rsync` over SMB deletes a file that a program on that workstation has open. Both versions are lost. | Samba refuses the rename. `cifs_rename2` unlinks the target and fails again. The module could allow it, as Samba does for another client. |
| 4 | O23 | Under `fcntl` locks over SMB, 80 increments give 41, unless each is synced. Not on 6.1. | The client of 6.12 unlocks before it sends the write. `cache=none` ends it, and the manual lacks that. |
| 5 | B1 | A job publishes a new version, and Samba restarts. A workstation's old descriptor then writes into the new file. No lock is needed. | `cifs_reopen_file` goes by name. The known issue speaks only of locks. |
| 6 | C14, F1 | An NFS listing gives none of 99 names, and no error. Another node had removed one name during it, and was killed over a second later. | `former_entry` in `served_listings.rs` needs attributes that only that node remembered. The lookup says `ENOENT`, which glibc takes for the directory's end. It should say `EBUSY`. |
| 7 | R4 | A job that only reads or looks at a file is killed at a takeover. A neighbour on its node was replacing it by `rename` (3 of 25 kills), linking it (14), making it with `cp` (11), removing it or preallocating it. | `record_risks` enters whoever looks at an unconfirmed file, and only a `write` is withheld. A look should wait for the commit. |
| 8 | The manual | With `actimeo=0`, the SMB client still calls a new name absent for a second. | That takes a 0 in `/proc/fs/cifs/LookupCacheEnabled`. |

Find 6 was forced with a disk of 40 ms. It also came twice by chance without one, with a small client of the tester's. A reload did not cause it.

## What held

| Trial | Outcome |
|---|---|
| 18 earlier reproducers for the gateways and clients | None fires. Five give no verdict, since they need an overlay's upper layer or a writable mapping. |
| The render example | 24 frames were right after three kills. |
| rsync, tar, cp, git, SQLite, make, Python, ImageMagick, sort, zip and `flock` on three nodes, compared with tmpfs | 1,570 jobs through 360 kills, pauses, reloads and cuts. No output was wrong. Four were killed, for writable mappings, as documented. |
| A workstation and two nodes take turns at one directory, against a model | 26,000 steps through 343 faults. Two differed: see the first two leads. |
| A counter under `fcntl` locks with `fsync`, shared by a job and both clients | No update was lost. |
| A lock that is lost in an outage of 7 s | Neither client's write to that file landed. |
| A file that is replaced 20 times a second, and listings beside changes | No wrong bytes. 1 to 3% of SMB reads say `ESTALE`, as on a local disk. |

## Leads

- Once, at a takeover of the gateway, the NFS client opened a name that another node had just renamed away, and did so again. Aimed trials with 5,400 rounds and 200 faults did not repeat it.
- Once an SMB rename took a name away that the model kept. Both names were probably links of one file, which the client did not see.
- An NFS listing had not ended after 160 s, in two runs of two, while 30 jobs appended to its files on a disk of 40 ms. Each `stat` on the gateway took only 0.25 s.
- When Ganesha is killed, a save to a new file of mode 0444 fails, and an open file that was replaced says `ESTALE`. The manual says that clients wait. Seen once.
- After a lost lock, the NFS client still reads that file's old bytes from its cache. An SMB `rm` of it succeeds, and the file stays. Seen once.
- Not tried: NFS 4.0, Samba 4.22, two gateways, nodes with different clocks.
