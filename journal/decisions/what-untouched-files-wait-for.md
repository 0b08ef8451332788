# What untouched files wait for after a death

**Problem.** With two of 64 nodes stopped, calls in directories where they had never been waited 0.20 to 0.55 s. The aim is 0.05. [An earlier trace](what-a-death-costs.md) had blamed the processors alone.

## The trace

A trial build logged every long call of the driver, and under it the request, lock, queue, downconvert, takeover or disk command that took most of its time. It also logged views, verdicts of the roll call and late turns of each node's thread.
It is in "Trial: trace deaths with the shorter rounds", with `scripts/trace-deaths`. 64 nodes ran `farm` with `--rejoin` on 32 cores that ran nothing else, and each run had two faults.

    scripts/trace-deaths target/release/allmend --fault stop --every 7 --down 2 -- --rate 26000 --warm-up 8s -d 14s

| ms after the stop | Untouched files wait for | How long |
|--:|---|---|
| 0 to 250 | **A dead keeper.** 12 and 19 s after the cold start, the roll call's rounds still had a median of 30 to 46 ms, and not 8. The first verdict came after 83 to 122 ms, and half of them after 165. | 180 to 230 ms. [Fixed](../bugs/a-busy-spell-disarmed-the-detours.md). |
| 160 to 250 | The takeovers of the views that name the dead. | Those over 20 ms have a median of 21 to 38. |
| 400 to 950 | **A processor.** The successors take over, the calls that waited go on, and at 600 to 750 ms the partitions move back. Most of these calls had no slow request, or met a node whose thread was late. | 100 to 130 ms, and up to 540 while the host withholds 3 to 5% |
| Any | **The driver's backlog,** if the machine was behind before the fault. | 13 to 20 s |

None of the longest waits was for a lock that the dead held, or for the gate of a directory that they held. Calls on *their* files waited 360 to 445 ms, which is the recovery.

**At 40,000 a second the trace could not see a death.** All four runs were 10 s behind before their first fault, with 3 to 5% idle. The tracing, then of every wait over 8 ms, may have added to that; no run was made without it.
At 15,000, with half of the machine idle, the longest waits were 357 and 382 ms, and under 50 and 78 for untouched files.

## What was tried

In the simulator, 32 nodes take walks of four free locks. Each stalls twice a second for a random time: first for 2 s, and then for 7 s and on through the pause of two. These are the longest walks after that pause, in ms, over six seeds (* three).

| Stalls of up to, ms | None | 100, then 15 | 50 throughout | 150 throughout | Needless takeovers in 7 s, with 50 and with 150 |
|---|--:|--:|--:|--:|--:|
| Before | 48 to 64 | 177 to 241 | 135 to 191 | 351 to 456 | 0 to 6; 0 to 2 |
| **Rounds with nothing overdue halve the stretch in 2 s** | 48 to 64 | **68 to 94** | 99 to 147 | 273 to 448 | 12 to 23; 21 to 106 |
| The same in 1 s | 48 to 64 | 64 to 71 | 117 to 211 | 332 to 599 | 24 to 38; 52 to 132 |
| Only: call those whom a detour skips * | 39 to 52 | 220 to 222 | 150 to 189 | 377 to 456 | 4 to 11; 0 |
| Only: take them for slow at once * | 48 to 64 | 174 to 216 | 115 to 191 | 449 to 475 | 4 to 18; 4 to 11 |
| Only: after a verdict, call the keepers of every open request * | 48 to 56 | 171 to 225 | 141 to 225 | 346 to 524 | 5 to 7; 0 |

The second row is kept. The last three gain 15 ms at most, which the next section's noise would hide. They are in "Trial: three ways to find a silent keeper sooner".
That old detours [pass on no skips](../bugs/a-busy-spell-disarmed-the-detours.md) came later. By itself it took one seed of a test from 150 ms to under 65.

Capping rounds at 12 ms was tried on the overloaded 64 nodes. It raised the false verdicts around a fault from about 10 to over 23,000, and the takeovers from 250 to over 10,000.

## What it gives

At 26,000 a second, traced, in alternate runs. The first run before fell behind by itself, and its trace could not be read.

| | Before | After |
|---|---|---|
| The roll call's rounds, median, ms | 46, 40; 37, 30 | 8 at all six faults |
| The first verdict, ms | 119, 122; 99, 83 | 29 to 34 |
| Untouched files, within 2.5 s of each fault, ms | 500, 229; 206, 201 | 484, 542; 328, 110; 114, under 50 |
| ... of which for a dead keeper | 229, 206 and 201 in the last three | 51 at most, among the chief causes |
| False verdicts | 8, 0; 1, 1 | **98, 82; 77,** 3; 0, 0 |
| The whole run: any file, s | 7.3 / 4.1 / 0.51 | 0.81 / 0.67 / 0.42 |
| ... untouched files | 6.9 / 4.1 / 0.21 | 0.66 / 0.41 / 0.12 |
| Core-seconds that the host withheld | 8 / 28 / 2 | 18 / 3 / 2 |

The waits of seconds before were not within 2.5 s of a fault, or were not traced, so their absence is no gain of this change. **The aims are still missed,** at two thirds of the promised rate.

**The price** is that short rounds meet the wave of work after the recovery. In three faults of six that raised up to 98 false verdicts, and half as many takeovers again. Whether those made the wave longer, these runs cannot say.

## What stands in the way

The wave from 400 to 950 ms. In a profile on 8 nodes, one death took the successor 210 ms of a processor and all survivors 60, and no function had over 8% of either. So there is no one thing to make cheaper.
On one machine the successors take those processors from the survivors, which they would not on a farm. Two things are left to try:

- A successor keeps no locks for some seconds, and not only while its predecessor is retained. That ends about 200 ms after its join, in the middle of the wave. All members must agree on it, so it needs a field in the view.
- The roll call pauses for a second after a recovery, when the dead are known and lateness means load.

## Wrong guesses

- That a successor's partitions no longer move back during the wave. They were put off by only 150 to 300 ms.
- That working out the keepers for each view is dear. It is under 3% of the survivors' part.
