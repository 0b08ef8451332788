# A record of requests at `23b594c7`

A tester (a model) that wrote none of the code read the changes since `2d18e68b`, and ran the release build on Linux 7.3 for 40 minutes.
It had three to five cores of a busy machine, and one to four nodes with `--rejoin`. `fs.fuse.max_pages_limit` was 256, as it always is before Linux 6.13.

**No confirmed write was lost. But a read of two segments is torn with no fault, and three waits have no bound.** All but find 2 came from reading and aiming. Runs under kills, pauses and cuts showed none of the six.

## Finds

Each has a control that passes. Causes are from reading, and the scripts are not in the repository.

| | What a user sees | Promises | Runs; control |
|---|---|---|---|
| 1 | On a nearly full volume, an overwrite of a private file takes 1 s if it spans 80 extents. Others queue behind it: 48 threads waited 8 s at 95%, and 18 s at 98%. | B7 | Every run; 0.3 s with room |
| 2 | Another node moves a job's working directory while the job's node can start no thread, or has no descriptor. `getcwd` says `ENOENT`, also after the shortage. | C19, N4 | 4 of 4 |
| 3 | One starved node of three or four never gives way. With 32 threads on each, the others' overwrites of a shared file wait for up to 55 s. | B7 | 2 of 2; 1.3 s unstarved |
| 4 | **A `preadv` through `O_RDWR` sees half of another node's write.** A header and a body of 1 MiB in all are enough, and so are 200 rows of 2,000 bytes. | C11 | 1,346 of 1,359 reads; none of 1,717 in one segment |
| 5 | A job holds `d/sub` by `O_PATH`, and `d` is moved while its mount has no node. After `fchdir`, `getcwd` shows the old path: for up to 10 s among 4,000 directories. | C19, R4 | 2 of 2 |
| 6 | A reader keeps writers out until its scan ends: 39 s for 80 MiB. Its first call is 100 bytes short of 1 MiB, and the others are aligned and 0.5 s apart. | B7, F36 | 2 of 2; no wait after a whole first call |

| | Cause |
|---|---|
| 1 | `Pledge::back_with` transfers 0 blocks to a reserve that lasts, and that copies the margin's loan. So a margin that was once used counts as lent for good. Each wish that it cannot meet waits for 1 s, with the turn. |
| 2 | A walk that finds no thread or descriptor counts as `Walk::Impossible`. The node's other calls on its mount take `EMFILE` for "out of reach", so an `open` can say `EIO`. Once a `rename` said a false `ENOENT`. |
| 3 | `give_way_when_starved` needs one debt of 1.5 s. Each hand-over took about 1 s, and a caller sat through dozens. |
| 4 | `read_piece` keeps the lock only after a piece that is less than a page short of 1 MiB. Each segment can waste two pages. |
| 5 | A successor catches up on the directory that a call names, and not on those above it. |
| 6 | Each piece of whole pages inherits `is_sure`, and only runs in doubt have a limit. |

## What held

*Cells* is a new checker. Up to 12 threads on three nodes overwrite and read the same four files, and a judge looks for one order of the writes that explains every read. It caught a planted stale read.
[Yards and crowds](a-record-of-requests-at-2d18e68b.md#what-held) are as before. These runs ended with a crash of everything, an audit and `fsck --data`.

| Check | Size | Outcome |
|---|---|---|
| Cells: also on a nearly full volume, a thin disk that is filled, a disk with `--preset nasty`, and starved nodes | 8 runs, 158,000 calls, 177 faults | Held. Cached reads mix old and new bytes with no fault, which the manual allows and that of 0.2.0 did not |
| Yards: nearly full, without threads or descriptors, and with writable mappings | 4 runs, 98 faults | Find 2, and stores to holes of a full volume, which are lost as documented |
| Yards in spells of dropped writes: to the journals, or to all but the first 3 MiB | 34 spells, many with a kill | No wrong answer. Dropped data said `EIO` |
| Crowds, mostly renaming directories | 2 runs, 36,000 calls, 45 faults | Held |
| `getcwd` beside renames that go by pledges | 3 runs, 29,000 renames | Stale only on a silent node. It said `ENOENT` for a moment 25 times, which is known |
| Counters under `flock`, `fcntl` and open-file locks | 1,290 counts, 27 faults | None was given twice |
| One file with 3,500 open links, with 1,600 attributes, or with thousands of cached runs | Once each, the first two at takeovers | Held. Four changes of the linked file took 2 to 7 s |
| Overwrites while deleted open files fill the ledger, and while a node is silent at 97% full | 60,000, and 12 pauses | None failed, and none waited for the silent node |
| `pwritev` in the shapes of find 4 | 930 writes | None was seen torn |

**Wrong guesses.** Overwrites seemed able to reserve the last free space, and so to give others a false `ENOSPC`. None did. Find 1 first looked like a race, until one thread showed it.

## Leads

- A mount died in a spell of dropped writes to the first 3 MiB, which hold the heartbeats and the spares. Its successor could not replay the journal, and gave up. It was tried once, and the volume was not checked.
- A mount died with "Invalid argument" when its processes, the supervisor among them, were short of descriptors. It was seen once, and the limit may have been 3.
- With the packages' kernel setting, a scan in calls of 1 MiB and 4 KiB should act as find 6 does.
- A read of 1 to 4,095 bytes less than 1 MiB should keep writers waiting for 1 s after it has returned.
- No node was seen to give way for certain. One that was stopped for 0.6 s at a time was replaced, and its starved successor lost a job's lock.
- Not tried: nodes of 0.2.0, `--buffered`, `--confirm-within`, quotas, the trash, io_uring, several controllers, and more than four nodes.
