# What a death costs the survivors

**Problem.** Two stopped nodes of 64 had cost 0.56 s at `d114a975`, and 0.16 s for untouched files. At `eb5eb096` [both were 1.0 s](../checks/speeds-at-d114a975.md), and some runs took 4 to 14 s.

## The trace

A throwaway build logged each call, request, lock, question, downconvert and takeover of over 40 ms, each view, and the machine's idle time. 64 nodes with `--rejoin` ran `farm` at 40,000 a second on 32 cores that ran nothing else.

    allmend measure --rejoin --fault stop --every 10 --down 5 -- --rate 40000 --warm-up 8s -d 12s

| ms after the stop | Step | At best |
|--:|---|---|
| 29 to 100 | The roll call finds the silent keepers, and requests go round them. | 35 |
| 170 to 250 | Both are suspected. A tenth of the partitions move, in up to 100 ms. | 250 after the last heartbeat |
| 290 to 385 | Both are fenced. | 350 after it |
| 370 to 455 | Both have gone, and the calls that wanted their files go on. | 450 after it |
| 375 to 505 | Their successors join, and the same partitions move back. | need not be now |
| 400 to 1,400 | **The machine has no idle time,** and about 1,500 calls in each 200 ms take over 40 ms. | no cause |
| 640 to 1,020 | The successors serve. | |

**The recovery is at its floor, and untouched files wait for a processor.** Before the fault only 0 to 5% of the machine is idle. So each core-second that a death adds takes 0.6 s or more to work off.
Most of the slowest calls on untouched files had no request that took even 40 ms. The nodes run at a higher priority than the jobs, so it is most likely the jobs that queue.
The runs that took 12 and 14 s had 0 and 3% idle, and calls of one to five seconds that began *before* their fault. That backlog is the machine's, and no death's.

## What the survivors did

The counts are by reading, for two deaths among 64. A message costs about 45 µs.

| Work | Messages | Now |
|---|--:|---|
| Until all had [caught up on sizes](../bugs/killed-extension-is-announced-late.md), each first read of any file asked three keepers, and then every holder of the file. | 6, and 2 for each holder, for each such read | A shared grant says whether a dead node had the lock exclusively. If none had, there is nothing to ask. |
| Each member asked each other whether it had caught up. | 16,000 | One asks for all: 500. |
| A node that skipped two views took that for a death, and began both again. So a node that was behind got more work. | the same again | Only if the slots' generations show that somebody has come and gone. |
| Each member looked at up to 1,024 directories at once, in case a dead node had been moving one. | about 8 for each whose lock it lacked | At once only if a dead node may have had the [turn](renames-take-turns.md). Otherwise 20 a second. |
| A successor kept locks from the moment that it joined, which moved its partitions when the machine was busiest. | a tenth of all tables | It keeps none while its predecessor is retained. |

The first three came after `d114a975`. So did the watchdog's killing of a node that is stopped and fenced, which brought the successor's join forward from 5 s into the same moment.

The first and the fourth rest on the tables keeping a dead node's rows, which is sure only while it is [retained](retained-locks.md). After the death of a plain mount both cost what they did.
The grant needs no new field: it had one for pins, which told every reader yes. So an older keeper errs on the safe side.

## What it gives

**The waits on 64 nodes could not be measured again.** In six runs, three with the successor's change and three without, the host withheld 13 to 39 core-seconds, where it had withheld 1 to 9.
All six were behind before their fault, with calls of 0.8 to 2.6 s, and ended with longest waits of 9 to 18 s. None had a wrong answer.

So the messages were counted, as TCP segments with data. 32 nodes ran `farm --scale 0.3` at 3,000 a second on a busy machine, and two were stopped. Without a fault they send 10,000 in half a second.

| Three runs of each, in turn | `88b82143`, release build | With all five changes, development build |
|---|---|---|
| Further segments in the first 0.5 s | 11,600 / 10,800 / 10,700 | **5,700 / 6,700 / 5,600** |
| In the first 3.5 s | 29,100 / 26,600 / 27,400 | 26,000 / 23,300 / 22,500 |
| The longest wait, ms | 459 / 482 / 421 | 514 / 384 / 455 |
| For untouched files, ms | 294 / 260 / 141 | 457 / 120 / 239 |

The burst at the recovery is about half, and part of it has only been put off. The waits show no gain there, and are noise on that machine. The changes were not counted one by one, but for the poll: 20 questions among 11 survivors, in place of 110.

What is left is about 3,000 segments each half second for three seconds. A guess: the two successors, which register in 400 directories a second each.

The watchdog's part was timed before these changes, by leaving a stopped node alone again:

| 64 nodes: the longest wait and that for untouched files, s | First pair | Second | Third |
|---|---|---|---|
| `88b82143` | 13.8, 10.5 | 2.6, 2.6 | 0.97, 0.67 |
| The same, with no successor for 5 s | 11.8, 6.8 | 5.3, 5.3 | 0.58, 0.28 |

In the second pair no call that ended within 5 s of the fault took over 0.6 s. The longer waits were not traced. Kills were not run: a stop now takes the same course from its fence on.
**The aims are still missed.** On this machine the next gain is in the cost of an operation, since that sets the idle time with which a death is worked off.

## Wrong guesses

- That something waits out a fenced node's stated time, or holds the turn of renames meanwhile. No healthy node waited for a lock or a peer for much longer than the recovery took.
- That a wait of 1.0 s twice in a row is a timer.

## Weighed, and not built

| | Why not |
|---|---|
| Skip the questions for a file whose times are old. | It compares two clocks, and an announcement can wait for any time. |
| Tell only the holders that are listed with a pin and no lock. | An opener is listed as a reader from its grant on, which is before its kernel has the size. |
| A flag in the inode for a file that has grown while open elsewhere. | It would cover plain mounts too, but changes the format. |
| Reads wait until all have caught up. | A second silent node would hold up every first read. |

The tests are in `crates/fs/tests/fs/after_a_death.rs`, and in `placement.rs` for the successor.
