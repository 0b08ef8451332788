# The searches for holders of removed files starved a farm on one machine

## How it showed

Found by the measurement of [what the fixes cost](../checks/cost-of-the-fixes.md). `farm` on 64 nodes fell from 68,000 operations a second to 36,000, where 40,000 are promised. At that promised rate, a death made calls wait for 14 s.

## Cause

Before a removed file is freed, each node whose kernel has its inode [looks through `/proc` for a holder](a-path-descriptor-loses-a-file-removed-elsewhere.md). A kernel keeps the inode of every file that it has read, so in a farm all nodes searched all the time.
On one machine each also went through the sockets of the 63 others, and the pause between two searches had a limit of 0.3 s.

`scripts/profile --rejoin --case farm` on 14 cores, in microseconds for each operation:

| | The nodes' other threads | Their main threads | Operations a second |
|---|---|---|---|
| `c7713e51` | 10 | 434 | 25,024 |
| `f300ff80`, with compilers on a third of the cores | 556, of which 333 in `statx` | 678 | 6,925 |
| With the fix | 20 | 580 | 19,514 |

A wrong guess: `top` had seemed to put the time in the main threads, so the checks for overflow and the batches of shared directories were suspected too.

## Fix

The node first has its kernel drop those inodes, by `FUSE_NOTIFY_PRUNE`. Every holder keeps a dentry in use, so an inode that goes had none. A file that is open counts as held without a search. Only what is left is searched for, such as a watched file.

Before Linux 6.18 there is no such notification, and a node searches as before. With one node on a machine, that takes up to a tenth of a core.

## Under `torture`

[The hour of faults](../checks/the-hour-after-f300ff80.md) was still slow. Profiles of its load, on three cores beside compilers, gave these shares to the threads that search (one run each):

| | `c7713e51` | `bc043f5e` |
|---|---|---|
| 8 nodes, which both kept 4,000 calls a second | 2% | 13% |
| 16 overloaded nodes beside 1,000 idle processes | 3%, at 3,221 calls a second | 24%, at 1,843 |

So there is a cost that grows with the machine's processes. Roughly two thirds of it is this search, and the rest is [that for futexes](a-futex-was-woken-on-one-node-only.md#cost).

On 6 nodes, 26 of the 28 files that were sought were directories which the kernel would not drop. On 16 overloaded ones, 32 of 53 would have gone with more time: their `FORGET` came after the 20 ms.
So load caused searches, and those caused load. The node now asks its kernel up to five times before it searches. That makes the answer about a held file 80 ms later.
In one pair of runs of debug builds, on 16 overloaded nodes, those threads went from 15% to 11%, and the rate from 1,426 to 1,601.

## What is left

A directory that the kernel keeps still starts a search, most likely because of the names that are cached below it. Both searches take a larger share of a core once they outlast the limits of their pauses. Those limits keep a holder's file and bound a wake-up, so they stay.

Tried and reverted: after a slow search, count directories as held, and answer the next question by whatever search has run since. A sweep also asks about directories that still have a name, and such a one can gain a holder after that search.

## Test

`a_removed_file_that_was_only_cached_starts_no_search_for_its_holders` and `nor_does_one_that_the_kernel_forgets_a_moment_late`, in `tests/coherence/removing.rs`.
