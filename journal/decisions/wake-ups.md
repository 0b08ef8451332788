# What the farm's time goes on, and what was tried against it

**The problem.** `farm` at 40,000 operations a second on 64 nodes should have a p99 under 2 ms, and under 5 ms for
mutations. It had about 11 and 16 ms. The work here brought it to about 5 and 7.5 ms; [trails](trails.md) and
[cheaper holders](permission-checks.md) came later.

Every figure is from `scripts/measure -- --rate 40000` on a quiet 32-core machine, a virtual one whose host has other
tenants. Runs last 4 to 8 s after 6 to 10 s of warm-up. The same build gave a p99 of 4.8 ms and of 7.8 ms two minutes
apart, so a single pair of runs proves little; counts of messages and writes repeat within a few percent.
"p99" gives all operations, then mutations, in ms. "Cores" is what the 64 nodes use together.

## The bottleneck

A second of that load was 105,000 FUSE calls, 125,000 messages in 157,000 socket writes, and 31,000 disk commands.
Almost each wakes a sleeping process, which then runs with cold caches. Waking others is over a quarter of the nodes'
CPU; no other function reaches 3% of it.

Our first guess was that the tail came from queueing for CPUs. It mostly does not: at a quarter of the rate, with two
thirds of the machine idle, the p99 was still 7.8 ms. The tail is the first visit of a node to a deep path. Each
component that is new to it costs a FUSE call and a lock, which is six wake-ups in a row, at about 100 us each here
(a failed lookup, two wake-ups after the driver's own, takes 230 us). A path has up to nine components.

## Kept

| change | before | after |
|---|---|---|
| Only calls and probes are acknowledged by a write of their own | 157,000 writes for 125,000 messages | 134,600 for 133,900 |
| Checkpoint after 1 s, not 15 s | p99 12.5 / 17.2, 11.0 / 15.9; with `SCHED_BATCH` 6.3 / 8.6 | 5.5 / 8.2, 7.8 / 11.5, 4.8 / 7.2; with `SCHED_BATCH` 5.3 / 7.7 |
| Tasks on the runtime's own queue, not on a `LocalSet`; no warning before a surrender | | less code; not measured alone |

A node that wrote a file must send its blocks home and write a release record before another may read it, unless a
checkpoint has passed. That put two disk writes into each component of a first read. The gain is for files between 1 and
15 s old, which a short run has many of: after 50 s of warm-up the p99 is 5.1 / 7.5, with 12.8 cores. `private` pays for
it, within the noise: 162,000 operations a second against 169,000 (160,000 to 163,000 in earlier runs).

With these, killing two nodes cost a healthy one at most 780 ms, and 33 ms for untouched files; stopping two, 3.4 s and
292 ms (one run of each).

## Not kept

Rows of one group ran on one machine, one after another.

| variant | p99 | cores | `private`, or `farm` flat out |
|---|---|---|---|
| **1.** The start | 10.9 / 16.1 | 17.0 | `private` 161,000 |
| mimalloc, which the rest of the group has too (14 MB more a node) | 92 / 211 (busy host), 10.4 / 15.7 | 18.2, 17.6 | 162,000 |
| poll for 50 us after a FUSE reply | 14.8 / 22.5 | 18.8 | 152,000 (yielding) |
| poll for 200 us, yielding | 12.4 / 18.2 | 20.0 | |
| nice -10 | 9.7 / 14.5 | 18.2 | |
| each node pinned to a core | 15.2 / 27.4 | 15.8 | |
| no core ever halts (idle-class spinners; a probe, not an option) | 11.8 / 17.7 | 15.9 | |
| no directory gets a holder | 35.3 / 81.9 | 17.3 | |
| a holder after changes 500 ms apart, kept for 2 s | 14.0 / 19.5 | 18.4 | |
| **2.** The start | 2,560 / 5,510 (busy host), 15.0 / 24.8 | 14.1, 17.2 | |
| fewer acknowledgements, mimalloc, one codegen unit; the rest of the group too | 1,020 / 3,510 (busy host), 10.1 / 14.7 | 14.9, 15.8 | `private` 160,000 |
| heap in huge pages | 10.5 / 14.5 | 15.7 | |
| code in huge pages | 8.5 / 11.8 | 16.2 | |
| both | 4,850 / 6,680 (busy host) | 14.5 | 149,000 |
| `SCHED_RR`, disk too | 3,210 / 2,690, at 32,000 a second | 21.6 | |
| nice -10 and a 100 us slice, disk too | 7.3 / 10.5 | 16.7 | |
| `SCHED_BATCH`, disk too | 6.7 / 9.5 | 15.5 | 163,000 |
| **3.** Fewer acknowledgements | 12.5 / 17.2 | 16.7 | flat out 81,700 |
| mimalloc; the rest of the group too | 11.0 / 15.9 | 16.5 | 76,500 (profiled) |
| `SCHED_BATCH` | 6.3 / 8.6 | 15.3 | 79,600 |
| nice -10 and a 100 us slice | | | 71,000 |
| checkpoint after 1 s | 5.5 / 8.2 | 15.4 | |
| that and `SCHED_BATCH`; for the disk too | 5.3 / 7.7; 4.9 / 7.0 | 15.0; 14.7 | |
| **4.** All that was kept | 7.8 / 11.5, 4.8 / 7.2 | 16.2, 14.2 | flat out 81,800, 77,900 |
| a first keeper's followers are always the same two, so that links stay warm | 5.9 / 9.3, 5.1 / 7.7 | 15.2, 14.5 | 81,100, 83,800 |

`SCHED_BATCH` gains a little here, but such a task never preempts another, and a render node's cores are all busy.

In the first three runs of group 2 the host withheld about two cores, and waits grew to seconds with CPU to spare. A
directory then got a holder only if it changed twice within 20 ms, which slow handoffs cannot do; that is the likely cause.

## Shorter grants, considered and not built

Grants and their copies are two thirds of all messages, and four of a new component's six wake-ups.

- **Two hops.** List "everyone may read this" once, and let the first keeper grant alone. It is safe. But if that keeper
  dies together with another node, nobody knows whether the other had read the key, so a writer waits out the lease of a
  node that never touched the file. The longest wait for untouched files ranks above the p99.
- **Three hops.** Let the second keeper deliver shared grants, and have the members report if the first two die. Two deaths
  are then as cheap as now. With eight of 64 dead at once, though, about 14 partitions of 1,024 would wait for the replays, where
  1.4 do now. It would save a tenth of the messages, and one wake-up in six.
- **Exclusive in answer to shared,** for a lock that keeps migrating. By the counts it would save 3% of the messages.
- Lazy releases and probes already ride with other messages: batches number no more than urgent messages.

What is left is the number of FUSE calls: 61,000 a second are lookups, because nothing stays in the kernel for longer
than a lease, and a node that makes 625 calls a second seldom passes the same directory twice within one.
