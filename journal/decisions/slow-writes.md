# Where writes stay slow

**Problem.** Writes of 4 KiB were 20 to 40% slower than on `4eb8f01`, and eight writers of 1 MiB made 0.64 times MooseFS's 2,582 MiB/s. Most of the first gap went with a change to polling, in one noisy trial. **The second is not solved.**

Unless a section says otherwise, figures are medians of three alternating runs, in MiB/s, on 32 idle cores with the disk in memory. The switches and the script are in the commit
"Try two pumps, fewer wake-ups, lent pages and wider windows, each by a switch".

## Small writes

[The last guess](../checks/changed-tests-with-caches.md#why-writes-of-4-kib-look-slower) was fresh memory: a stream kept 32 MiB until its write-back. It now lets go of each MiB that has landed.

| 4 KiB | On a fresh mount | Again |
|---|--:|--:|
| `4eb8f01` | 112 | 108 |
| A stream keeps 32 MiB | 94 | 88 |
| It keeps 5 MiB | 88 | 86 |

**The guess was wrong:** the second pass is no faster, and neither is the smaller buffer. That stays for the memory that it saves, and gains no speed, with one writer or eight.

The gap is 9 µs a call. Both releases make one `read` and one `writev` for each. On a busy machine their own code takes 7.2 and 8.1 µs a call under `perf` (the latter is `2f6aee4f`), which is a tenth of it.
The rest shows only on idle cores. A build without LTO shows 16 µs, and misled us a second time.

### It is the wake-ups

The switches and the script for this section are in the commit "Try polling that makes way for the caller, or outlasts one long wait" and the one before it.
The machine is a virtual one with 32 idle cores, which are slow to wake.

**Counts found nothing.** For 16,384 writes the two releases make 16,405 and 16,437 `writev`, as many `read`, and 4,123 and 4,454 `epoll_wait`.
Nor has a profile on idle cores a new peak. In both, about a fifth of the event loop's time goes on waking the caller, and most of the rest on [polling](prefetching.md) for its next call.

**Where the two threads run matters far more than the node's code.** Two runs of each, with both pinned:

| MiB/s | On two cores | On one core |
|---|--:|--:|
| `4eb8f01`, which polls for 120 µs | 126, 95 | 125, 132 |
| `fe948e63`, which polls for 500 µs | 137, 123 | 100, 102 |
| With 120 µs | 134, 120 | 150, 133 |
| Without polling | 43, 42 | 169, 196 |

On two cores, where polling is seldom broken, the new code is no slower. A call takes 30 µs there, which is the roofline for a caller that must be woken, and 90 µs if the node sleeps too.

Unpinned, the event loop slept about 2,000 times in a run of a second. One long wait ended the polling, and it took 16 short ones, each with a sleep, to begin again.
So there is about one long wait for each MiB, and each costs another millisecond. Eight unpinned runs of each, alternating (seven of the last):

| | Mean MiB/s | Range | Sleeps in a run | Files of 64 KiB a second |
|---|--:|--:|--:|--:|
| `4eb8f01` | 96 | 78 to 116 | 1,800 | 850 to 950 |
| `fe948e63` | 80 | 68 to 90 | 2,100 | 1,140 to 1,500 |
| `sched_yield` in each round of polling | 82 | 62 to 102 | 1,700 | 1,110 to 1,470 |
| The same, after 40 µs | 82 | 61 to 97 | 1,600 | 1,190 to 1,500 |
| **Polling outlasts one long wait** | 94 | 75 to 112 | 1,100 | 1,300 to 1,390 |
| That and `sched_yield` in each round | 90 | 79 to 101 | 800 | 1,380 to 1,480 |

**Chosen:** for a caller that is alone, polling outlasts one long wait after 64 short ones. That wastes at most another 500 µs of a spare processor when a stream turns slow.
Unlike the trial, the final code looks at the machine's load again at that moment. It was not timed itself, and the ranges above overlap.

**A wrong guess:** that the node's polling keeps the caller off their common core. `sched_yield` doubles the rate when both are pinned to one (194 and 228 against 97 and 102),
but gains nothing otherwise. It was left out, since it may hand a whole time slice to another program. It deserves a trial on a machine with few cores.

**Still unknown:** what makes the long waits, and why `4eb8f01` loses less with nearly as many sleeps. The pump and the stand-in disk wake once for each MiB, and may take the core of the caller or of the node.

## Eight writers

| By `perf`, on a busy machine | µs a MiB |
|---|--:|
| The pump, one thread | 340 to 380 |
| The stand-in disk's receiver, one thread | 350 to 390 |
| The event loop | 260 to 270 |

So one connection ends at about 2,700 MiB/s, which is MooseFS's rate and not twice that.

| | On a fresh mount | Again |
|---|--:|--:|
| As it is | 1,833 | 2,026 |
| A second thread digests while the first sends | 1,836 | 1,929 |
| And receivers are woken for 384 KiB at a time | 1,895 | 2,035 |

Two more were tried only on a busy machine. A window of 24 MiB with a lead of 8 changed nothing. Lending the pages to the socket by `vmsplice` raised the pump's cost to 500 µs,
and the disk once rejected a PDU, probably because a buffer was reused while the socket still had it.

None was kept. What is left is [further sessions that write](threads-for-bytes.md#no-further-session-writes), with the fence proved again.

## Small cold reads

They make 99 MiB/s, and a FUSE daemon that does nothing makes 130 to 150. Only [the page cache](no-page-cache-for-reads.md) could reach the aim of 1 GiB/s, so nothing was tried.
