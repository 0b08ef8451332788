# The watchdog's weight slowed a farm on one machine by a third

It cost speed only. The first fix gave stale reads, and was taken out. Found by [a comparison with 0.2.0](../checks/speeds-at-01d1594c.md).

## Cause

0dfa9169 gives the watchdog's session a nice value of -20, so that it drops pages in time beside busy jobs. That fix stays. But each of 64 such groups weighs 87 times as much as all nodes and jobs together, and wakes several times a second.
We take it that this misleads the kernel's balancing of load. Cold `farm` on 64 nodes under Linux 6.18, one profile each:

| For an operation | 0.2.0 | ddb0f336 | 112ea7ee |
|---|--:|--:|--:|
| *Operations a second* | 54,653 | 53,272 | **35,740** |
| Requests | 4.83 | 5.82 | 5.97 |
| Idle processors, µs | 15 | 14 | **144** |
| The nodes' waking of others, µs | 46 | 49 | **96** |

**Wrong guesses:** the added requests, which ddb0f336 has too. The machine, which several measurements blamed. And a timer in the stand-in disk.

A farm has one watchdog on a machine, so it should lose far less. That was not measured. Under Linux 7.3 single runs showed little or no loss.

## Tried: to wait in real time

In ac6c226c the watchdog waits under `SCHED_RR` at priority 1 with a session of ordinary weight, and takes the -20 and `SCHED_OTHER` only while its node has no lease. In turn, from cold, on two machines:

| Operations a second | |
|---|---|
| Without it | 32,508 / 40,312 / 38,908 |
| With it | **53,973 / 59,647 / 59,733** |
| *On the second machine:* with it | 47,937 / 55,478 / 58,136 |
| 0.2.0 | 43,992 / 51,902 / 53,692 |
| MooseFS | 29,269 / 29,075 / 31,599 |

The p99 fell from 51 to 25 ms. So the rest of the code is 7 to 9% faster than 0.2.0, and makes 1.9 times MooseFS.

**A tester (a model) broke it.** Beside jobs under `SCHED_FIFO` 10 on all its cores, the watchdog never woke, and loads were stale in 5 of 5 runs. Before they were in none of 5, presumably by the share that Linux keeps for ordinary tasks.
At priority 99 none of three was stale. But jobs at 99 would still starve it, and a stale read ranks above any speed.

## Fix: it does not wake

The watchdog keeps its weight and its policy, and sleeps for as long as its node renews the lease (`mount/src/watchdog/alarm.rs`). It waits on a timer that the node sets back, on its port, and on the signals of its node's end.
A group that never runs adds no load. The timer belongs to one node's process, so a watchdog of an earlier release goes on as it did.

- **Only the node sets the timer.** If both did, the watchdog could overwrite a lease that had just been cut short.
- **A node that stops for good does not wake it at once.** It would take an orderly leave for a silence, and let `umount` return too soon. It wakes when the last lease ends, or after 0.5 s, as before.
- **The board keeps the last lease's end.** The watchdog used to see each lease, and judges by the last whether the pages went in time. It would now have gone by the first, and had jobs killed.
- **A caller gets 20 ms to speak.** To accept at once would have left a busy node 5 ms.

`SCHED_DEADLINE` and a lower weight for the wait were not tried.

## What it gains

Cold `farm` on 64 nodes under Linux 6.18, in turn, after one round that is not counted. No run of Allmend had a wrong answer, and `fsck` was clean.

| | Operations a second | p99, ms | Core-seconds that the host withheld |
|---|---|---|---|
| Before, 2d18e68b | 18,476 / 20,032 / 21,052 | 110 / 103 / 100 | 118 / 109 / 103 |
| This change alone, efe0dd8c | **29,473 / 28,908 / 40,434** | 60 / 61 / 42 | 111 / 100 / 50 |
| *On a second machine:* 45a36409 | **55,404 / 56,673 / 59,950** | 26 / 26 / 24 | 17 / 1 / 1, with MooseFS |
| 0.2.0 | 49,236 / 49,710 / 53,429 | 32 / 28 / 27 | 5 / 9 / 1 |
| MooseFS | 26,012 / 29,852 / 28,214 | 36 / 32 / 35 | |

The medians gain 47% on the busy host. On the quiet one the rate is 14% above that of 0.2.0, and twice that of MooseFS. So the cause was the waking.

## Test

`the_watchdog_sleeps_while_the_lease_is_renewed_and_wakes_for_a_call` and `the_last_lease_counts_though_the_watchdog_has_slept_through_it`. `many_mappers.py busy` passes, and so does `realtime`, three times of three.

## Cost

One system call in each heartbeat, and two descriptors.
