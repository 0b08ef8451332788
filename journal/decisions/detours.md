# Passing over a slow keeper

## The problem

A grant passes through all three keepers, so a silent one held up every lock of its partitions until the view named it a suspect. Files that it had never touched waited 200 to 240 ms after a pause or a power cut, and 850 ms in a partition. The aim is 50 ms.

The floor is the time to tell a dead node from a busy one, plus a takeover: two disk commands and two round trips, about 2 ms. So nearly all of it is a choice of patience, and the question is what a mistake costs.

## The options

| Option | Why not |
|---|---|
| Heartbeats every 10 ms. | A prototype waited 30 ms, but 1,024 idle nodes would send 200,000 commands a second. |
| Suspect a node as soon as it keeps somebody waiting for 25 ms. | Each mistake is two views, and work for every node. That is the loop which once fenced 193 healthy nodes. |
| A grant needs two keepers of three. | It does nothing for a slow first keeper, and a takeover would have to seal two. |
| **The waiting node has another keeper take that one partition over.** | Chosen. A mistake costs one takeover. Sealing and the compare-and-write already made any takeover safe. |

## How everybody finds the new keepers

A *detour* is an epoch: the view, a counter, and which of the partition's five best nodes are skipped. So its keepers follow from its name, any two detours are ordered, and two nodes that miss the same keeper choose the same one.
It rides ahead of each message about its partition. With no detour an epoch has the bytes that it always had, but an earlier release could not follow one, so they wait for the feature `racks`.

Every view ends all detours. To let them outlive a view, a node that had skipped views would have to know which still hold. The cost is a second takeover when an unrelated view comes in the middle of a pause.

A detour always has three keepers. With fewer, two nodes that are cut off could take a table with them, and the rest would wait for their replay.

The model needs three ways of telling, and starves without any one: a request tells the new first keeper, a former keeper tells a requester, and a keeper tells a former first keeper whose grant it stops.
I had left the third out of the model, though the code had it, and spin found the starvation at once.

## No storm

Rounds are counted and not timed, so a node that was itself stalled accuses nobody. A verdict needs a witness that has answered. Each false alarm doubles the accuser's rounds, and they shrink by 1 ms a second.

| | takeovers | |
|---|--:|---|
| 12 simulated nodes, each stalled twice a second for up to 20 ms | 3 in the first 2 s, 1 in the next 8 | calls: 3% of the grants |
| the same, up to 50 ms | 31, then 0 | 3% |
| the same, up to 100 ms | 59, then 0 | 5% |
| 16 real nodes flat out on 4 cores of a machine with a load of 130, unoptimised | 28 in 32 s | calls and answers: 1.2% of all messages |

**The price:** for some seconds after a false alarm, a real death costs that node up to twice as long. On a machine so busy that rounds reach 128 ms, detours gain nothing. Among hundreds of nodes they [did make a storm](crowds.md#a-fourth-loop), so the calls now stop there.

**A wrong guess.** Four pairs of nodes with 150 ms between them disagree for good on who is slow, and each undid the others' detours: 442 takeovers of 36 partitions in a second. I had let a node overrule again whenever its slow peer answered, and had capped rounds at 64 ms, too short ever to end that alarm.
Now it overrules once for each partition and incident, and it is about 210, the first choices included.

**A bug that a test found.** A question to all three keepers went on for ever if only the third had been replaced, since the first answered and so told nobody of the detour. A former keeper now tells too.

## Racks

All members must choose the same keepers for a view, whichever views they skipped. A rack in the control sector alone would have to be read by everybody before each view could be used, and may be gone by then. So it is in the view, as a hash of ten bits beside the member's state.
An entry without one has the old bytes, and the order without racks is the old order. Two names with the same hash count as one rack, which costs only spread.

## Figures

The longest wait for a lock that the dead never held, simulated (`crates/locks/tests/simulated/detours.rs`):

| | |
|---|--:|
| 2 of 12 nodes paused | 31 to 33 ms |
| without power | 33 to 40 ms |
| cut off | 32 to 33 ms |
| one rack of 3, 4 or 6 without power, among 24 nodes, its replays held back | 33 to 41 ms |

Without `--rack`, a partition whose three keepers die waits for their replays.

### Under load the aim is missed

64 nodes at 40,000 operations a second on 32 otherwise idle cores, about 25 of them busy. Two nodes fail, three times, in one run of each kind. The control is the same code with detours and [passing](passing-a-silent-holder.md) turned off.

    allmend measure --rejoin --fault stop --every 5 --down 2 -- --rate 40000 -d 15s --warm-up 3s

| ms, for calls in directories where the dead had never been | paused: off | on | killed: off | on |
|---|--:|--:|--:|--:|
| the longest after each fault | 545, 608, 226 | 213, 560, 134 | 423, 555, 79 | 131, 558, 550 |
| the longest create after each | 309, 229, 56 | 141, 88, 24 | 254, 366, 31 | 55, 316, 86 |
| p99 of all calls in the run | 1,820 | 30 | 52 | 25 |

The 1,820 comes from one stall of 2.8 s, whose cause I do not know, so it is no measure of the gain. The processor time was the same with and without.

A pause costs less, but nothing like 50 ms, and for a kill these runs show no gain. **The causes were not found.** Waits of 550 ms are as long as the recovery, so those calls needed something that the dead held, and no keeper's patience explains them.
Guesses, none of them checked: locks that the dead had prefetched, or had taken as a directory's owner or in a sweep; or a step that is charged for its earlier call elsewhere. The shorter waits may come from rounds that the cold start had stretched, since the warm-up was only 3 s.
[A later trace](what-untouched-files-wait-for.md) bore out the stretched rounds.

With 16 idle nodes, unoptimised and on a machine with a load of 100, the last of 48 untouched files was reached 127 ms after a pause and 109 ms after a cut, in one trial each. A partition and a loss of power were not measured under load.
