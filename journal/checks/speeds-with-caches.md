# Speeds with trusted names and the node's cache

Every run, beside `4eb8f01` and MooseFS. [performance.md](../../docs/performance.md#method) has the commands. Each series had a new virtual machine of 32 cores with Linux 6.18,
whose memory was first touched once. Each run had a new volume and 64 nodes, under `scripts/isolate`, and the systems took turns. MooseFS ran at nice -10, as Allmend does.
**No run of Allmend had a wrong answer, a failed call or a hung call, and `fsck` was clean after each run of `measure`.**

## `04489c01`, on a quiet host

Its cores waited 10 s for the host's, in 11 minutes.

| Load | System | Operations a second | p99, ms | of mutations | Longest, ms | Requests | Messages |
|---|---|---|---|---|---|--:|--:|
| `farm` | Now | 69,049 / 77,643 / 78,542 | 17 / 16 / 16 | 22 / 20 / 20 | **425** / 48 / 39 | 4.8 | 2.6 |
| | `4eb8f01` | 39,484 / 44,318 / 44,877 | 21 / 18 / 18 | 24 / 22 / 22 | 52 / 51 / 50 | 15.7 | 4.7 |
| | MooseFS | 29,777 / 32,528 / 32,409 | 33 / 32 / 33 | 28 / 26 / 25 | 104 / 100 / 99 | | |
| | Under a quota | 73,489 / 78,083 / 78,936 | 17 / 16 / 16 | 21 / 21 / 20 | 45 / **482** / 44 | 4.8 | 2.6 |
| | `--rejoin` | 69,742 / 73,265 / 70,556 | 18 / 17 / 17 | 23 / 23 / 23 | 52 / 45 / 54 | 5.1 | 2.6 |
| `farm --warm` | Now | 97,107 | 13 | 20 | 85 | 4.7 | 1.4 |
| | `4eb8f01` | 56,461 | 13 | 20 | 56 | 14.8 | 2.0 |
| | MooseFS | 33,776 | 33 | 25 | 58 | | |
| `farm` at 40,000 | Now | all | 10.0 / 10.4 / 9.5 | 13.4 / 14.2 / 12.8 | 66 / **488** / 83 | 5.0 | 2.5 |
| with `--warm` | Now | all | 7.1 | 10.0 | 29 | 5.0 | 1.5 |
| `private` | Now | 137,614 / 140,278 / 142,694 | 5.0 / 4.7 / 4.6 | 5.3 / 4.9 / 4.8 | 36 / 54 / 32 | 5.3 | 0 |
| | `4eb8f01` | 107,871 / 107,809 / 107,873 | 6.2 / 6.1 / 6.0 | 6.4 / 6.3 / 6.2 | 30 / 26 / 34 | 7.4 | 0 |
| | MooseFS | 19,418 | 77 | 79 | 131 | | |

MooseFS gave 60 / 67 / 68 wrong answers in `farm`, and 76 with `--warm`.

- By medians `farm` makes 1.75 times `4eb8f01` and 2.4 times MooseFS, and `private` 1.3 times `4eb8f01`. **Each aim was 3.** The aim for requests was 4.
- A third of the requests did not give three times the rate. The nodes still use 25 cores, which is 325 µs for an operation, against 560.
- `--rejoin` costs 9% by medians. A node's peak memory in `farm` rose from 66 MiB to 175, and with `--warm` from 242 to 696.
- **Three waits of 0.4 to 0.5 s came with no fault.** `4eb8f01` had none in its four runs of `farm`, which is too few to call it new. The cause was not looked for.

## `b1045b87`, on a busy host

Its cores waited **923 s** for the host's, in 10 minutes. `farm` made 58,488 flat out, with the same counts of requests and nearly the same of messages. At 40,000 it fell behind in the warm-up, so these waits are mostly
a queue, and not what a death costs. No control with `4eb8f01` ran in `farm`, so this series cannot exclude that the code got slower. In the order of running:

| `farm` at 40,000 | Longest in the first 3 s, ms | Longest after the fault | for untouched files | p99 |
|---|--:|--:|--:|--:|
| Two killed, `--rejoin` | 6,976 | 9,239 | 1,386 | 7,602 |
| Two stopped, `--rejoin` | 6,568 | 9,081 | 3,147 | 3,506 |
| Two killed | 1,980 | 3,082 | 2,312 | 1,688 |
| Two stopped | 8,118 | 11,375 | 2,395 | 8,651 |
| **No fault** | 8,933 | 12,478 in all | | 8,389 |
| A scrub, no fault | 5,732 | 11,439 in all | | 4,588 |
| A scrub, two killed three times | 5,698 | 16,187 | 6,874 | 9,437 |
| Two killed, `--rejoin` | 1,009 | 2,675 | 2,003 | 1,212 |
| Two stopped, `--rejoin` | 1,257 | 785 | 712 | 238 |
| Two killed | 411 | 760 | 136 | 94 |
| Two stopped | 5,607 | 3,239 | 231 | 2,327 |

Such a queue drains slowly, though the same machine makes 58,000 flat out. Why was not found.

| `hotdir` | Operations a second | p99, ms | Requests | Messages |
|---|--:|--:|--:|--:|
| Now | 7,262 | 81 | 7.1 | 5.7 |
| `4eb8f01` | 6,537 | 76 | 10.0 | 9.2 |
| MooseFS | 12,652 | 128 | | |

| `cold --scale 0.2`, ms | `du` | again | `ls -l` | again | imports | again | `rsync -a` | untar | `rm -r` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Now | 1,398 | 825 | 604 | 491 | 105 | 42 | 1,273 | 1,917 | 587 |
| MooseFS | 2,102 | 2,195 | 2,124 | 1,398 | 229 | 148 | 2,021 | 2,656 | 501 |

Its imports on all nodes at once took 240 ms, and 1,341 on MooseFS. The aim of twice MooseFS is missed in the first `du`, `rsync -a`, untar and `rm -r`.
Reads and writes are in [threads-for-bytes](../decisions/threads-for-bytes.md#on-a-volume-of-the-default-size), and the race to a limit in [quotas](../decisions/quotas.md#what-was-seen-in-this-build).

## `b1045b87` again, on a less busy host

Its cores waited 275 s for the host's, in 4 minutes. `farm` made 58,258 flat out at first, and 69,243 near the end, with longest waits of 114 and 472 ms. `4eb8f01` did not run here either.

| `farm` at 40,000 | Longest in the first 3 s, ms | Longest after the fault | for untouched files | p99 |
|---|--:|--:|--:|--:|
| Two killed, `--rejoin` | 4,111 | 1,930 | 1,574 | 332 |
| Two stopped, `--rejoin` | 180 | 594 | 358 | 70 |
| Two killed | 57 | 730 | 194 | 21 |
| Two stopped | 468 | 3,433 | 248 | 41 |
| No fault | 136 | 473 in all | | 34 |
| A scrub, no fault | 110 | 257 in all | | 42 |
| Two killed, `--rejoin` | 7,561 | 1,579 | 1,469 | 524 |
| Two stopped, `--rejoin` | 2,951 | 447 | 287 | 54 |
| Two killed, `--rejoin` | 68 | 915 | 784 | 32 |

- `--rejoin` cuts the wait for a stopped node to about a sixth.
- **After a kill it waited longer than a plain mount,** in all three runs. Two of them began with a queue. In the third the longest wait came two to three seconds after the kill, so the successors' return is suspected. That was not traced.
- Three of the five runs with `--rejoin` began with a queue of seconds, and none of the four without it. It was never run at this rate on a quiet host.

## Not run

`--oldest-kernel`, `--latency`, partitions, power cuts, `tiles`, a rack's death, and `cold` on `4eb8f01`.
