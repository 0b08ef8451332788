# Age: keep runs for large files

**Problem.** After ten churns at 95% full, a 64 MiB frame lay in 30 to 358 extents.

## Why

A model of `scripts/age` on one map of free space, without pools or groups, told the rules apart. Median extents of a frame, with deleted files keeping their blocks for 400 MiB of writing:

| | |
|---|--:|
| Best fit for each 4 MiB, which was the rule within a pool | 25 |
| A large file goes on where it is, else in the longest run | 17 |
| ... and small files are packed at the low end | 14 |
| ... and small files are cut from the longest runs | 111 |

So the rule was good enough, and the pools defeated it. A pool took a group's longest runs, gave its shortest pieces back, and cut up the rest for small files. And it emptied each
group to the last block before trying the next, and counted those crumbs as stock, so that a frame got them.

## Options

Built, and run in the simulator (`tests/fs/age.rs`: 21 GiB, four writers, ten turns, files preallocated in steps of 4 MiB). Extents for each 64 MiB of the files over 32 MiB that are left
at the end; one seed each, and the maxima are mostly luck.

| | median | nine in ten | most |
|---|--:|--:|--:|
| *Each writer deletes its own files:* before | 95 | 332 | 806 |
| Runs counted apart, and only from 4 MiB up | 183 | 766 | 1,373 |
| Runs of 4 MiB, else of 1 MiB; few crumbs kept | 26 | 132 | 904 |
| ... a pool's worth of crumbs kept | 23 | 33 | 365 |
| ... a ledger full of crumbs does not stop the search for runs | 23 | 31 | 43 |
| *Another node deletes:* before | 211 | 526 | 1,044 |
| Runs of 512 KiB, with no search for longer ones first | 35 | 47 | 57 |
| Runs of 4 MiB, else of 512 KiB; crumbs fetched for small files; requests grow with the file | 27 | 37 | 283 |
| ... without growing requests | 27 | 37 | 46 |
| ... without fetching crumbs | 28 | 37 | 851 |
| **Kept:** with neither (`space/runs.rs`) | 27 | 41 | 780 |
| ... and the fix to preallocation below | 29 | 45 | 688 |
| ... trying 64 groups for short runs, not 16 | 30 | 49 | 559 |

Trades fell as well, from 490,000 to about 130,000 where writers delete their own, since crumbs no longer go back and forth.

## Wrong guesses

- *Small files need crumbs fetched for them, and a growing file should ask for more.* Both were built, changed nothing that could be told from noise, and were taken out.
- *The longer a run must be, the better.* At 5% free there are few of 4 MiB. When the search for them failed, a file got the smallest crumbs of all.
- *Going on where the file ends can only help.* A step of a preallocation took just that piece, then gathered just that much again, next to it: filling 2 TB took 12 s and not 2.
  A step now uses all that it has gathered, and the fill takes 1.4 s.

## What is left

When the search finds no run at all, a large file is made of crumbs, and lies in hundreds of extents. Deleted files keep their blocks for a second, and the pools hold some, so a small volume that is churned
fast comes to that now and then. Only moving blocks would cure it. A pool may now hold four times its target and not twice. No large volume has been aged.
