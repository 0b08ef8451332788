# A record of requests at `2d18e68b`

A tester (a model) that wrote none of the code read the changes since `5d4ea73c`, and ran the release build on Linux 7.3 for 45 minutes.
It had three cores of a busy machine, and clusters of two to ten nodes, mostly with `--rejoin` and journals of 4 MiB.

**No file with a name lost data, and no answer was stale. But a shortage frees the open files of an absent node, though other space is to be had.**

## Finds

Causes are from reading, and paths are below `crates/fs/src/`. The writer got no error in either. The random runs met the loss on a volume that was truly full, where the manual allows it.

| | What a user sees | Promises | Runs; control |
|---|---|---|---|
| 1 | **A synced `O_TMPFILE` says `ESTALE`** after one kill, or a pause or a cut of 1 s. The volume is 99% full, nearly all of it trash, and the trash stays. | F20, R4, F4, P3 | 4 of 4; none in 8 rounds without the fault |
| 2 | **A scene that a job has open says `ESTALE`** after a cut of 1.5 s, in which another node saves it anew. Live files take 8% of the quota, or of the volume. | F20, R4, P3 | 3 of 3 with a quota, and 2 of 2 with a small volume; none in 3 rounds with neither limit |

**1.** A round of calling in space gives up all spared files (`make_report` in `space/reclaim.rs`), and the trash is asked only after the rounds have failed.
The death brings those rounds about, since nobody keeps 1% free for 75 s after it (`make_room_unasked` in `trash/room.rs`).

**2.** After a fence every deleted file that other nodes have seen is spared, and those fill the quota. Each one that was not *seen* open is then freed (`yield_to_quota` in `space/spared.rs`), though the lock table has the absent node's pin.
A full volume frees all, and by reading a full thin disk acts as a quota does. Only a full ledger takes the unpinned first.

*Rule:* every shortage takes unpinned files first, then the trash, and a pinned file last.

## What held

A *yard* is one job that sends each call to a random node, repeats it in a local tree, and compares the answers and the states. A *crowd* is up to 180 threads that publish onto the same names, swap tokens, race for names, append and list.
Each run of either ended with a crash of everything, an audit and `fsck --data`. Up to two faults struck at once: kills, pauses, cuts, fences and reloads of nodes, and crashes and failovers of the disk. No loss was planted to test these checkers.

| Check | Size | Outcome |
|---|---|---|
| Yards: on a full volume, a full thin disk and a full quota, with a trash, small caches, disk errors, two controllers, mappings, `--confirm-within` and the oldest kernel's ways | 12 runs, 454,000 calls, 419 faults | Held, but for nameless files on a full volume, and the first lead |
| Crowds: also with `--export`, ten nodes, and directories of about 8,192 names | 7 runs, 88,000 calls, 107 faults | Known kinds only. Renames of directories took up to 50 s, and eight said `ESTALE` |
| Two nodes or all lose power amid a crowd, on plain mounts too | 51 times, 11,600 calls | Held |
| Writes into preallocated and written space, with no free block | 19,000 writes under faults | None failed |
| Long and scattered appends by 12 threads, and overwrites that another node at once writes over | 5,100 and 5,400 under faults | Each was made once. Two overwrites were in doubt, which is known |
| A job is stopped or killed amid 22 kinds of call | 24 times | No other job waited for 2 s |
| One node loses large packets or up to half of all, or runs in bursts | 10 runs | The others waited for 6.1 s at most |
| A node is away with removed files open, while its only peer restarts, reloads or is replaced | 6 runs | All were kept |
| 3,000 threads, a working directory 3,000 deep, and offsets up to 2⁶³, each at a takeover | Once each | Known kinds only |

**Wrong guesses.** A write that the disk refuses seemed to return success, since `write_for` drops the error. The adapter reports it. Requests that wait for a slice seemed to have no copy on old kernels. The device keeps one.

## Leads

- Twice a job that was alone with its file was killed for "a change that was not durable", while it only read the file just after its own punch. Once a scrub may have been running. About 300 more aimed tries did not repeat it.
- With no fault, 150 threads at a full quota made 100 operations a second, and one publish of four calls took 21 s. Simpler loads waited for 4 s at most, the longest if removed directories were held by `O_PATH`.
- By reading, `scarce_until` stays set after a shortage has passed. A later round that only busy groups have caused then frees all spared files, on an empty volume too.
- A write that is under way to a file that was freed says `EIO`, and a `copy_file_range` from one `EBADF`. The manual says `ESTALE`.
- Not tried: nodes of 0.2.0, `--buffered`, advisory locks, io_uring, LIO's ways, and more than ten nodes.
