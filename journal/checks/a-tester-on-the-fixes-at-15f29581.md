# A tester on the fixes at `15f29581`

A tester (a model) that wrote none of the code read the changes since `23b594c7`, and ran the release build on Linux 7.3 for under an hour.
It had two to four cores of a busy machine, and up to four nodes. Later fixes were tried in their authors' builds, whose commits are inferred from their times. The scripts are not in the repository.

**One later fix freed a file that was still open, and its repair stalled a writer for a minute. Both are mended. A mapping of a damaged file can hang, as it did before.**

## Finds

Each has a control that passes. Causes are from reading.

| | What a user sees | Promises | Runs | In `23b594c7` |
|---|---|---|---|---|
| 1 | `mmap` with `MAP_POPULATE` never returns if a block of the file is damaged. A kill ends it. The node logs 600 lines a second. | B7, D14 | 5 of 5 | Yes |
| 2 | **With `d62e65e5`, a job loses a deleted file that it has open** (`ESTALE`). Its node is cut off for 8 s, while a writer elsewhere needs space that the trash could give. It shows on a full volume and on a thin disk, whether the job removed the file or another node did during the cut. | N3, B1 | 4 of 4 | No: up to 7 of the trash's 30 files go |
| 3 | With `3784e53b`, a writer on a full thin disk waits for 65 s, though the trash has room to give. A node has been killed and has a successor, and a cleaner removes 40 small files a second. | B7 | 2 of 2; 9 s without the cleaner | No: 13 s |

1. Linux's `__mm_populate` begins the fault anew after each failed read.
2. `give_up_largest` took the files that their adopter had not seen open, 5 s after the death. Their mount had not yet been able to say what it held.
   It is gone with `3784e53b`, also if other nodes die, reload or mount during the cut.
3. `unmap_what_is_free` promised more for any spared block. Each round found new ones, so the trash was never asked.
   With `20a272e3` the writer waits for 21 s, in one run of a debug build. If the cleaner's files are large and preallocated, it waits for 12 s.

## The scripts that first showed the bugs

| Bug | On `15f29581` |
|---|---|
| An overwrite waits for the margin | Gone: 0.01 s alone, and 0.5 s with 48 threads at 98% |
| No thread, or no descriptor | Gone |
| `EDQUOT` after a node has left in a deletion | Gone |
| `EDQUOT` after a removal and a kill | **The call waits for 63 s instead.** `b7cefe47` takes that wait out again |
| The trash goes for closed files | The trash stays, but **the writer waits for 60 s.** With `3784e53b` it waits for 1 to 3 s. If no successor comes, the trash goes as before |
| One starved node never gives way | With `f63e0108` it does, and the others wait for 21 s |
| A torn `preadv`; `getcwd` after `O_PATH` | Gone with `2adcef5f`. A write now waits 0.1 s after another thread's read of 200,000 bytes, as documented |

## What held

| Check | Size |
|---|---|
| Stalls of 1 to 4 s, in which a controller hangs, dies or goes to standby. Nobody was fenced, and calls went on about as soon as with `23b594c7` | 8 cases |
| A node that is fenced in a stall wakes on its old connection. It gave no old byte, and wrote nothing | 4 cases |
| One order of writes explains every read, under such stalls, crashes and stalls of the disk, and cuts. `fsck --data` was clean | 2 runs, 24,700 calls, 40 faults |
| `read`, mappings, `sendfile`, `splice` and `copy_file_range` of files that are open for writing, through outages | 6 outages |
| `close` after good reads beside a damaged block never failed. `tar`, `cp`, `rsync` and `gzip` report the damage | 13 and 7 cases |
| Twelve working directories are moved, and their files' modes changed, while the node has no thread or no descriptor | 2,900 rounds |
| Renames that race for three names said only `ENOENT` | 11,000 calls |
| Crowds on shared names, under shortages and faults. One run had the later fixes of the turn | 2 runs, 56,000 calls, 53 faults |
| A full quota says `EDQUOT` within 0.8 s while nodes die, reload and leave | 5 cases |
| A node that runs for 0.1 s in every 0.35 s is not replaced with `f63e0108` | 40 s |
| With `837dd7fa`, cut links cost the same node and the same wait as with `23b594c7` | 6 cuts |
| With `3784e53b`, deleted files outlast kills and reloads in a shortage, if a descriptor, `O_PATH`, a mapping or a socket holds them | 2 runs |

## Leads

- `close` does not report a short read after the program has read elsewhere or sought the end, nor a short `sendfile`.
- The answer to `Unmapped` has changed within protocol 13. No release speaks that, and nodes of `23b594c7` were not run beside newer ones.
- `Sacrifice::All` also marks files that are open, and `are_all_back` holds while a node is silent. Such a file may be freed at that node's fence. Seven tries did not show it.
- Not tried: a reservation that goes without a break of the connection, LIO, and narrow links. Whether a read-ahead was given up, or a loser's name came back, was not counted.
