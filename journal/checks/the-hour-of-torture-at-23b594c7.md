# The hour of `torture` at 23b594c7

**Failed.** [The manual's command](../../docs/reliability.md#results) ran on 20 cores beside builds. It made 9,455 calls a second of 40,000, and was abandoned after 1,296 s and 1,015 node failures, since a rename had waited for 60 s.
No answer was wrong, no call on a survivor failed, and no confirmed data was lost, in 13.0 million calls. An abandoned run does not count the ring of directories or the free space, and runs no `fsck`.

## The calls that hung

The report counts 42: the abandonment itself, and 41 calls that waited for over 30 s. **All 41 are renames** of a directory or of a file that many nodes use. The three that the history calls a create or a remove of a tree are renames too.

| Began at | Calls | Longest, without the disk's outages | Faults meanwhile |
|---|--:|--:|---|
| 52 to 59 s | 4 | 46 s | The disk stood still for 60 s |
| 142 to 149 s | 2 | 31 s | A node stopped, two killed, a cut link, a storm |
| 505 to 875 s | 5 | 41 s | |
| 1,169 to 1,176 s | 7 | 60 s | The disk stood still for 60 s, and then those of the next row |
| 1,240 to 1,265 s | 23 | 48 s | A cut link, a deaf node, a fence, a storm |

**The checker subtracts the disk's stalls rightly.** A script of our own read the history and found the same 41. The last call took 121 s, of which the disk was away for 61.

The nodes' logs have about 2,500 waits of over 3 s for [the turn of renames](../bugs/renames-of-directories-queue-for-one-turn.md). In the last minute they name 15 holders, one of them dead, so the turn went round, slowly.
The logs say no more, so the rest was traced in a new run.

## What they wait for

The same command ran for 200 s with the commit "Trial: log who waits for the turn, …", on the same cores beside builds. It made 13,400 calls a second.

| | |
|---|--:|
| Renames made by pledges | 3,295 |
| Made with the turn | 246 |
| Holds of the turn, and their sum | 296, and 211 s of 253 s of load |
| A hold that makes a rename: the median, the slowest tenth, the longest | 0.46, 1.8 and 9.0 s |
| Nodes in the queue when one joins: the median and the most | 22 and 53 |
| Second tries that got the turn: the ring's, and others | 92 and 158 |
| Their waits: the median, the slowest tenth, the longest | 3.9, 9.9 and 21 s |

| Question | Answer |
|---|---|
| Is the queue merely long? | **Mostly.** The turn is hardly ever free, and a starved machine makes each hold longer. |
| Does a holder keep it through a fault? | **Yes.** The long holds span one. In a second run one lasted 24 s, of which 22 were the wait for its followers, through two outages of the disk and a partition. It could not pass the turn on, since that takes pledges from all who have the ring at one moment. |
| Is the queue built again in another order? | **Yes,** at least 26 times, since any change of a partition's three keepers dropped its queues. In 17 the first keeper had stayed. |
| Does the patience for pledges starve? | **Yes.** It ran out 12 times. The two longest waits had each reached the front, waited a second for a pledge, and gone to the back. So had the call that ended the second run, after 42 s in the queue. |
| Does the rule for newcomers? | No. It sent 283 of 525 grants to the back, but each only once. It can double a wait. |
| Do slow pledges feed the queue? | Hardly. 15 of 4,564 gatherings ran out of time, and 602 were refused, as were 1,500 early questions. At 4,800 calls a second it was 35 of 1,264. |
| What does? | Nearly two in three who got the turn moved something other than the ring. Three refusals in four came from a node whose own rename had pledges or was asking, which soon ends. |

## Changes

[The bug's page](../bugs/renames-of-directories-queue-for-one-turn.md#under-overload) has the three that followed. These are the runs, in their order, all with the hour's command on 20 cores beside builds and tests:

| Code | `--duration` | Calls a second | Longest wait | Calls that hung |
|---|--:|--:|--:|--:|
| Before | 200 s | 13,400 | 20 s | 0 |
| The order kept, and the second asking | 200 s, abandoned at 142 | 4,800 | 60 s | 19 |
| All three | 170 s | 7,700 | 26 s | 0 |
| Before, right after that | 170 s | 10,600 | 50 s | 5 |

**These runs prove no gain,** though the last two suggest one. The other work on the machine came and went, and the old code had both 20 and 50 s. Nor do they rule out that the lower rates come from the changes. Each change rests on its test. None of these runs met a stall of the disk of 60 s, and the hour has not been run again.

The first of them took the name of the hour's directory, which is made of the seed and the process id, and overwrote its history. The long calls had been read from it by then. Give such runs a `--dir` each.

With all three changes, none of 6,000 seeds of `--syscalls` from 91100000 failed. Nor did any of 3,000 from 91000000, without the longer patience.
