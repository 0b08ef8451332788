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

## Test

`a_removed_file_that_was_only_cached_starts_no_search_for_its_holders`, in `tests/coherence/removing.rs`.
