# Hot directories: one lock, ranges of names, or a holder

The holder described here has since become the [owner](directory-owners.md).

**Problem.** Dozens of nodes publish into one directory while others poll it. Passing its lock costs three disk writes and a
round of messages, one after another, for every change. With the plain lock `hotdir` ran at about 1,000 operations a second
however many nodes there were. The kernel makes it worse: it asks for a directory's attributes to check permissions, about
nine times a publish, and such a `GETATTR` cannot be told from a `stat`. So each must have the true mtime.

## Three designs

- **The plain lock.** It goes to whoever changes the directory, and is shared by whoever reads it.
- **Ranges** (`7a50e4e`). A directory in demand is split, in one transaction, into hidden inodes that
  each hold a range of name hashes under a lock of their own. A change locks one, a rename two, a listing all, side by side.
  Three ways to get the mtime were built. *Gathered* reads every range. *Kept* has each change told to the node that split the
  directory, which answers `GETATTR` with one message until there is a lull. *Stale* leaves the mtime alone: that is wrong, and
  only shows the most that any scheme could gain.
- **Combining** (`names/holder.rs`). The lock stays with one node, which makes the others' changes, many to a commit, and
  answers their questions.

## Figures

Combining is `611be05`; the others are `7a50e4e`, which differs from it in nothing else. An otherwise idle 32-core virtual machine,
the disk in memory, three rounds through all variants. Runs are short: `hotdir` 1 s of warm-up and 3 s, `farm` 5 s and 4 s. Every
run is shown, in order. During the first round the host was short of processors.
All had no wrong answer and a clean fsck. "+1 ms" is added to every disk command and every peer message.

| operations a second | plain lock | 16 ranges, kept | combining |
|---|---|---|---|
| `hotdir`, 64 nodes | 1,133 / 1,429 / 1,413 | 5,277 / 5,224 / 5,580 | 7,100 / 8,057 / 8,459 |
| `hotdir`, 8 nodes | 1,175 / 1,436 / 1,499 | 4,141 / 3,629 / 3,910 | 3,169 / 5,447 / 5,101 |
| `farm` flat out | 47,499 / 57,347 / 60,836 | 70,644 / 73,517 / 69,516 | 48,289 / 75,630 / 86,107 |
| `hotdir`, 64 nodes, +1 ms | 146 / 149 / 150 | 751 / 744 / 775 | 2,955 / 3,135 / 3,149 |
| `hotdir`, 8 nodes, +1 ms | 134 / 134 / 141 | 369 / 336 / 357 | 557 / 630 / 593 |
| `farm` flat out, +1 ms | 14,386 / 14,454 / 14,448 | 34,295 / 35,135 / 33,376 | 32,594 / 38,099 / 38,082 |

| p99 in ms | plain lock | 16 ranges, kept | combining |
|---|---|---|---|
| `farm` at 40,000: all | 2,000 / 7.9 / 7.6 | 6.3 / 6.6 / 14.2 | 12.7 / 6.5 / 6.0 |
| mutations | 2,560 / 13.3 / 12.3 | 9.5 / 10.0 / 23.0 | 17.7 / 8.8 / 7.8 |
| `farm` at 40,000, +1 ms: all | 6,290 / 6,030 / 6,090 | 4,920 / 5,050 / 5,110 | 541 / 90 / 82 |
| mutations | 8,910 / 8,650 / 7,930 | 5,830 / 5,830 / 5,900 | 1,360 / 129 / 117 |
| `farm` flat out: mutations | 426 / 344 / 324 | 54 / 51 / 51 | 53 / 36 / 31 |
| the same, +1 ms | 1,440 / 1,440 / 1,390 | 103 / 96 / 109 | 64 / 53 / 54 |
| `hotdir`, 64 nodes: mutations | 590 / 447 / 565 | 340 / 389 / 266 | 258 / 299 / 299 |

At a fixed rate, waits count from when the work was due, so seconds mean a backlog.

| `hotdir`, 64 nodes, other ranges | operations a second | mutation p99 in ms |
|---|---|---|
| 16, gathered | 2,442 / 2,470 / 2,536 | 455 / 459 / 418 |
| 64, kept | **10,558 / 9,924 / 10,979** | 463 / 475 / 381 |
| 64, stale (wrong mtime) | 12,247 / 12,635 / 13,155 | 262 / 209 / 203 |

Since 64 ranges won there, they got three more rounds, beside combining on `hotdir` (8,784 / 8,644 / 7,687):

| 64 ranges, kept | |
|---|---|
| `hotdir`, 64 nodes, +1 ms | 1,941 / 1,969 / 1,967 a second |
| `farm` flat out | 56,014 / 63,989 / 62,247 a second; mutation p99 53 / 47 / 52 ms |
| `farm` at 40,000, +1 ms (`--split-after 3`) | p99 3,240 / 5,310 / 3,960 ms; mutations 3,600 / 5,900 / 4,650 ms |

To repeat a run: `scripts/measure [--nodes 8] [--latency 1ms] -- --workload hotdir --warm-up 1s -d 3s`. On `7a50e4e` add
`--mount-args` with `--ranges N` (0 is the plain lock), `--range-times gathered|kept|stale`, and `--split-after` 1 for `hotdir` or
6 for `farm`. The latter was picked from single runs on a busy machine: at 2, setting `farm` up split directories that are only read later.

An earlier comparison, plain lock (`767dff9`) against the first combining (`b1792c3`), three alternating runs: `hotdir` 942 / 1,041 /
1,204 against 6,612 / 8,678 / 8,082; `farm` flat out 24,880 / 40,025 / 48,339 against 41,791 / 50,775 / 53,905. That build of
combining had a bug that left stale names in the holder's kernel ([bugs](../bugs/README.md)).

## The choice: combining

Ranges did better than expected. With no latency, 16 of them come close on `farm`, and 64 beat combining on `hotdir` by a quarter
or more, though they then fall behind on `farm`. But a range's lock still moves for every change, and a move is several round trips,
while a holder's batch grows as the round trips get longer. With 1 ms added, combining is four times as fast as 16 ranges on `hotdir`
and 1.6 times as fast as 64, and it alone usually keeps the waits of `farm` at 40,000 well under a second. (In runs this short, some
of the ranges' queue may date from before the directories were split.) And ranges owe half their speed to the node that keeps the
mtime, which is half a holder already. Combining changes no directory's layout, and leaves nothing behind when the demand has passed.

The ranges that were measured also lack things that would cost time to add:

- A directory is split once, into a fixed number of ranges, and only while it fits one transaction (some thousands of names). It
  is joined again only to be removed; a listing or `stat` that races with that can fail with `ESTALE`.
- A kept mtime moves before the call returns, but just after the name can be seen, and before the change is durable. If the
  changer dies in between, the kept times and link count miss that change. If the splitter goes, they are gathered for good.
- Setting a split directory's mtime back has no effect, and its `fsync` does not cover other nodes' changes.
- fsck checks such a volume, but its repair and `inspect` know nothing of ranges. No fault campaign was run on it.

## How combining came to its shape

- The first idea was for the holder to make the inode too. It was dropped on paper, since the file's lock would change hands twice a
  publish. So the asker keeps the file, and its name is *in doubt* until the holder has answered (`names/swap.rs`).
- The lock goes to a node that makes 16 changes in a row. A holder gives up after a lull of 250 ms, or 128 questions without a
  change: `search` was asking 81,000 questions a second for 35 changes ([hot-directory-queue](hot-directory-queue.md)).
- **The bottleneck of `hotdir` is now the holder's one thread.** A publish costs it about 15 questions, 9 of them permission checks,
  and 3 swaps, at about 36 µs each, 37% of that in `send`.
- Tried and dropped (`61daa80`): changing the directory only in beats of 2 ms or 4 ms, with a promise of stillness in between, so that
  askers answer `GETATTR` themselves. 6,831 and 5,901 operations a second against 7,857, on a busy machine: the commit and the queue
  use up the promise before it arrives.
- Rejected: reporting the present moment as a hot directory's mtime. Two nodes would disagree.

The permission checks have since been [taken off the holder](permission-checks.md), and combining now beats 64 ranges on `hotdir` too.
