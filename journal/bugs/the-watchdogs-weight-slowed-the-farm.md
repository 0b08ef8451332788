# The watchdog's weight slows a farm on one machine by a third

**Open.** It costs speed only. A fix gained 53%, gave stale reads, and was taken out. Found by [a comparison with 0.2.0](../checks/speeds-at-01d1594c.md).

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

## What to try next

- **A watchdog that does not wake while the lease is renewed,** by a timer that the node sets back. It could keep its weight for good. It would have to sleep on its port, which it now polls.
- `SCHED_DEADLINE` for the wait, which comes before all real-time jobs. Linux refuses it to a task that is bound to some cores.
- A lower weight for the wait, with no real time. That takes a measurement of how late it then wakes beside busy sessions.

It has no test, since speeds belong in benchmarks. `many_mappers.py busy` must go on passing, also with its jobs in real time.
