# What a tester found in several LUNs and in snapshots

A tester (a model) who wrote none of the code used both for 25 minutes, on test builds of `bf9cbcf5` and `045c0b7c`, and on `e0fb3075`.
Up to four real nodes ran in network namespaces, on four cores of a machine with a load of 100 to 200. Each LUN was an `allmend disk serve`. The drivers are not in the repository, and the verdicts are model-labelled.

**Several LUNs pass.** No file was lost or wrong, unless a copy of LUN 0 had the original's name (find 1).

**Snapshots do not pass for users yet.** No snapshot was wrong or changed. But finds 4 and 5 should be mended first, the manual lacks them, and three minutes under faults is too little.

## Finds

Finds 1 and 2 have since been [fixed](../decisions/several-luns.md#a-copy-that-keeps-its-name). None had a test at the time.

| | Of | What happens | To see it |
|---|---|---|---|
| 1 | LUNs | **A copy of LUN 0 that keeps the array's name for it leads to the original's other LUNs.** If neither has been used since, a plain `fsck` of the copy raises their ticks, and the original no longer mounts. Otherwise it is refused as put back. `--repair --mixed-luns`, which that message advises, then changes the original's bitmaps, even while it is mounted, and its node exits with 1. | Copy each server's directory, give the copies a blank disk's `reservations`, and serve them on other ports. Run `fsck` on the first. |
| 2 | LUNs | If LUN 0 has been put back, `lun list` calls it `ok` and the sound ones `REFUSED`. The lines below the table name the right one. Given a copy of LUN 0, it also says that the original's URL has been put back. | Unmount, copy LUN 0's directory, mount and unmount, and put the copy back. |
| 3 | LUNs | While one LUN is away for all, `top` names no LUN. With no job running it says that calls wait "for processor 100%, disk 0%". | Stop a LUN's server for 3 s, and run `top --once`. |
| 4 | snapshots | Whoever may write to the root can replace `.snapshots` by a rename, though `mkdir` is refused. Every node then shows his files as `.snapshots/NAME`, and `create` is refused. Renaming it away brings the snapshots back. In a sticky root an ordinary user could not. | `mkdir -p e/monday; mv -T e .snapshots` |
| 5 | snapshots | Root on a mount with `--subdir` cannot see the snapshots, but can take, hold and delete those of the whole volume. | `allmend snapshot delete . NAME` there |
| 6 | snapshots | In a snapshot, `flock` says `EROFS`. `scrub` says that it is not on an Allmend volume, and `quota set` that the mount is read-only. | |

## Several LUNs

| What ran | Build | Result |
|---|---|---|
| About 35 wrong commands: the same URL twice, commas for spaces, arguments changed round, a LUN of this or another volume with and without `--force`, one that is too small, a wrong secret | `bf9cbcf5` | Each was refused with its reason. To add a LUN that the volume has changes nothing, and says so. |
| A missing, swapped, blank or put back LUN, unmounted and mounted | both | Refused by name. With the right one back, all files had their sums. |
| `lun move` of LUN 0 and LUN 1: killed, interrupted, after a blackout, and with files overwritten before it went on | both | All sums held. The old LUN and an unfinished target were refused. |
| `lun add` to a full volume of `e0fb3075` with a quota, reloaded node by node. Beside a node that was paused or could not reach it, killed four times, and two at once | `bf9cbcf5` | Refused until the last old node had gone. One of the two was told to run again. `scrub` and `fsck --data` were clean, and the old program refuses the volume. |
| One node loses a LUN. All lose one, and a node dies meanwhile. One thin LUN runs out. LUNs of 256 MiB, 1 GiB and 200 TiB together. A file from the trash after a move | `bf9cbcf5` | As the manual says. |
| A LUN with its own secret, through a kill and a reload. New addresses. A copy of all LUNs, mounted beside the original after `lun locate` | `045c0b7c` | As the manual says. Copies mixed with originals were refused. |
| 4 nodes with `--rejoin` on 3 to 6 LUNs for 90 s, two faults at a time, and a blackout at the end: 11 kills, 14 crashes of a server, 3 adds, 5 grows, pauses, fences | `bf9cbcf5` | 70,357 checked calls, none wrong or failed. One reload failed as LUN 0 crashed, and the old program went on. |
| The like for 70 s, from a volume of `e0fb3075` to 7 LUNs, with 50 scripts of real programs | `045c0b7c` | 63,840 calls, none wrong or failed. |

## Snapshots

Six writers moved among four nodes with `--rejoin`, on three LUNs. They wrote, truncated, punched, allocated, renamed, linked and removed files, one under a quota and one with a trash.
Each snapshot had to equal a state that each writer's directory had between the command's start and its end. Snapshots were read again later, and the last six on every node.
Every few seconds a node was killed, paused or reloaded, or a LUN's server crashed. The build was `045c0b7c`.

| Run | Calls | Snapshots | Kills | Wrong |
|---|---|---|---|---|
| 60 s | 16,374 | 124 | 8 | 0 |
| 50 s with `--buffered` | 15,333 | 125 | 5 | 0 |
| 50 s on a volume that was kept full | 2,634, and 1,719 that said `ENOSPC` and changed nothing | 39, and 31 refused | 4 | 0 |

`fsck` was clean after each. With all deleted, each run had the same 67 blocks in use, whatever it had done.

These held too:

- A snapshot has the writes of files that are still open, also buffered ones and synced mappings.
- Modes, owners and ACLs are those of its time. Only root may take or delete one, and not on a read-only mount.
- A reader keeps its descriptor, mapping and directory through a kill and a reload. After a delete it gets `ESTALE`, and never another file's bytes.
- On a full volume, over 140 snapshots could be deleted by a node that had just mounted after a blackout. Until snapshots are deleted, `rm` can say `ENOSPC` there.

## Wrong guesses

- Find 1 was first reported for every copy. The driver had changed only the low bits of the disk's serial number, which its name leaves out. A copy with a name of its own is refused, with `--mixed-luns` too.
- Space that did not come back after a kill looked like a leak of snapshots. It is promise F20, and the same without them.
- One run hung because the driver's child closed a file on the mount before it could start the LUN for which that waited.

## Not tried

More than four nodes, long runs, speed, real arrays or LIO, several portals for a further LUN, a write that one LUN holds through a fence, bad sectors, `--skip-unreadable`, and a release build.
For snapshots: a kill aimed at each step of taking or pruning, NFS, large directories, `fsck --repair` of a damaged volume, and nodes of `e0fb3075`. The tester's checker of snapshots was not tried against a planted bug.
