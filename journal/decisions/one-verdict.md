# One verdict of death

## The problem

In overload the cluster fenced healthy nodes, and left dead ones for over a minute. Testers (models) showed both on real processes. The causes were rules that patched each other:

- *Unrest* lived in each member's memory of views. A joiner, a second recoverer and a tool had none, and fenced after 3 s a node that its guardian bore for 24.
- A guardian took twice its own lateness off the others', so more overload gave less patience.
- The cap of 24 s counted on the watch clock, which crawls in overload. It began again with each new guardian, and did not hold for a node that answers, or for a survey.

The aim has two halves: only the dead are fenced, and each death is recovered within 30 s.

## The rule

**A node is dead when its heartbeat has stood still for its usual time, and for seven times the strain. But nobody waits beyond the cap of 20 s.**

- Each heartbeat states the time that its writer has lately *lost* (`liveness/clock.rs`), in the field that had its lateness. Stalls add up, to 5 s. A steady pace counts once. Only time in which it beats makes it forget.
- The *strain* is the third largest of those statements (`liveness/strain.rs`). It comes from the disk, so every judge has it, with no past. One node's own word earns it nothing, so a node that stalls and then dies costs no more than any.
- Three things cannot be stated, and count in the same measure. One is a stall that the judge has seen to end, since 0.2.0 states at most 1 s, and older volumes nothing. One is a crowd that joins or leaves: 100 ms for each 64. The last is a slow network: 100 ms for each two suspects that clear themselves.
- A heartbeat that stands still keeps counting, since the starved are silent too. But it counts only for what it states, and for 20 s.
- The usual time counts on the watch clock. The strain and the cap count in *working time*: real time, in which a gap between the judge's own heartbeats counts for at most 2 s. They count from when that judge first saw that heartbeat, guardian or not.
- A port that refuses needs no strain. A node that answers gets the cap if there is any. A failover, or a raised `--fence-after`, outlasts the cap.

`Evidence::time_left` in `detection/verdict.rs` is all of it. Judges only read heartbeats, so those may be plain writes. No format changes.

The same figure slows suspicions, surveys (to 12 s at most), calls to peers, and the wait for another fencer. Under strain a member also stands in for far slower guardians after it on the ring.

Four rules go with it:

- **A node whose thread is computing has the cap,** [as its watchdog tells](../bugs/long-work-cost-a-node-its-place.md).
- **Under strain a survey evicts only those who reach nobody that stays.** Failing that it evicts one node: if all reports are final, if both ends of its cut link are punctual, or if the last survey doubted it too.
- **One wave of early fences starts no second.** A node whose last heartbeat knew of such a wave, and fell silent within 3 s of it, has the usual time. A wave is the fence of one of three or more suspects. The view's number in the heartbeat tells the second wave from the rest of the first, so a rack goes as quickly as before.
- **A heartbeat may go ahead of a vetting that pauses keep outrunning.** [Its page](../bugs/a-slow-node-never-beat-again.md) has the argument.

`tools/models/check-verdict` checks the rule, and catches five planted mistakes, in 8 s of a core. It is a model of the arithmetic for one ward and two judges. It has no surveys, no stand-ins and no recovery.

## Figures

`cargo test -p allmend-cluster --test simulated sweep:: -- --nocapture`. Each cell is the worst time from fault to recovery in seconds, before → after. In bold are the healthy nodes that lost their mounts, over all seeds.
There are 16 nodes and 4 seeds, but 2 for the two slowest disks and the crowds. A crowd is 128 nodes on four processors, of which four die. "Before" is `5d4ea73c`. The rule was tuned on these same seeds.

| Load | Power loss | Crash and remount | Cut from peers | Cut from the disk | One link cut | Four more mount |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 1.6 → 1.6 | 0.8 → 0.8 | 3.7 → 3.8 | 6.3 → 6.2 | 6.9 → 4.3 | |
| The victim has just stalled for 0.4 or 2 s | 1.6 → 1.6 | | | | | |
| Four victims have just stalled for 1 s | 18 → 6.0 | | | not run → 20 | | |
| Half stand still for 1.4 s, and run for 0.4 | 37 → 22 | 0.8 → 0.8 | 63 → 17 | 57 → 22 | 61 → 17 | |
| The same with two controllers | 38 → 22 | 0.8 → 0.8 | 48 → 17 | 99 → 20 | | |
| Half stand still for 5 s at a time | 42 → 22 | 0.8 → 0.7 | 30 → 17 | 64 → 22 | 47 → 21 | |
| For 12 s | 90 → 22 | 0.8 → 0.7 | 17 → 17 | 62 → 22 | | **3 → 0** |
| For 10 s, and the disk stutters | 3.5 → 21, **32 → 0** | 1.2 → 1.3, **32 → 0** | 15 → 15, **32 → 0** | 11 → 21, **32 → 0** | | **48 → 0** |
| For 10 s, on a volume that states nothing | 1.7 → 20, **32 → 4** | 0.8 → 0.7, **32 → 6** | 4.4 → 11, **32 → 4** | 6.2 → 20, **32 → 4** | | **48 → 3** |
| Messages take up to 400 ms | 1.8 → 1.7 | 1.0 → 1.0 | 5.6 → 7.0 | 2.9 → 6.4 | 7.4 → 7.6 | |
| Up to 800 ms | 2.9 → 1.9 | 1.3 → 1.8 | 8.0 → 12 | 3.0 → 2.7 | | **3 → 0** |
| A disk of 100 ms | 4.3 → 4.5 | 2.9 → 4.1 | 7.1 → 7.0 | 8.6 → 8.6 | | |
| 300 ms | 15 → 14 | 11 → 8.7 | 19 → 19 | 32 → 28 | 20 → 20 | |
| 500 ms | 24 → 23 | 15 → 15 | 29 → 29 | 37 → 33 | | |
| 1,500 ms | 70 → 59 | 45 → 42 | 87 → 86 | 100 → 59 | | |
| A crowd, up to 10 times too slow | over 120 → 22, **3 → 0** | 13 → 6.5, **2 → 0** | over 120 → 32, **3 → 0** | over 120 → 31, **3 → 0** | | **2 → 0** |
| Up to 30 times | over 120 → 111, **58 → 43** | 18 → 27, **12 → 27** | over 120, **79 → 60** | over 120, **74 → 55** | | **4 → 51** |

The crowds vary with the schedule: after one more small change, a power loss in the first took 33 s.
**The slowest crowd gains nothing, and loses its nodes sooner.** Many of them can write nothing at all. They now give way after 26 s, where they kept their locks for a minute or more. So the two short runs, of 30 s, lose more than before.

**On real processes,** the testers' reproducers, once each, on an unoptimised build. "Before" is their own figure.

| Case | Before | Now |
|---|---|---|
| Six of twelve stand still for 10 s, and the disk stutters | all six fenced | none |
| Four lose the disk, or freeze, after a hiccup | 70 s; 24 s | 21 s; 8 s |
| \* A second recoverer, or a thirteenth mount, meets a starved node | it is fenced | it is not |
| \* Six stand still for 12 s as they mount | 4 to 6 mounts fail | none |
| \* One is cut off among the starved | 49 to 57 s | 16 to 19 s |
| One freezes on a disk of 1.5 s | fence begun after 33 s, recovered after 76 | **29 s and 70 s: not fixed** |

\* With `--fence-after 3s` added. Without it the first pause gets a node fenced, with and without this work, since a node with retained locks asks for an early fence.
Only the first row was run again in the end, with that option.

**Beside nodes of 13624fb9,** six of twelve stood still for 10 s at a time. None was fenced, whether the old nodes were those six, the others, or every second one.

## What was tried, in order

| Step | What it gave |
|---|---|
| A reviewer's (a model's) trial, in which each node states its own patience | Only read. By its own figures the dead took 25 to 56 s in overload, and one stall of 0.4 s before a death cost 24 s. Taken from it: one function for all judges, a limit in real time, and the fix for bystanders. |
| The rule, with all lost time added up | No false fence among 16 nodes. But a disk of 300 ms stated the most, so a power loss took 29 s and a cut 38. Among the starved, one fence took 34 s. |
| A steady pace counts once | 15 and 23 s on that disk. The slow crowd still lost 9 nodes, and took 36 to over 120 s. |
| Calls to peers wait as the strain asks | In one run of that crowd, failed calls fell from 7,400 to 77. A power loss cost no healthy node, and took 25 and 40 s. |
| Faster members stand in for slow guardians | 20 and 30 s there. Among the starved and the frozen the worst fell from 34 to 22 s, measured together with the next step. |
| A survey's limits in working time, and no second round of witnesses | No gain in the crowd: a cut took 40 s before, and 41 and 48 s after. On a disk of 300 ms it fell from 23 to 19 s. |
| Four witnesses for a slow member | That cut took 26 s. |
| A slow fencer gets up to 4 s before a reset | A power loss in that crowd fell from 33 to 29 s, measured together with a merge. |
| No vetting after a pause below 2 s (an experiment, not kept) | In the slowest crowd, mounts alone cost 1 node instead of 69, and a power loss 1 instead of 63, in 65 s. It is not safe. |
| Joiners and leavers count as strain, in place of a separate stretch for leavers | When 1,024 leave at once, no suspicion is raised, where one was. |
| A stall that the judge has seen counts, the worst of them | On a volume that states nothing, with stalls of 10 s, 8 to 23 nodes were lost for each fault, against 32 to 48. |
| There they add up | 1 to 6. |
| The connection lines up right behind its vetting | The slowest crowd lost 202 nodes over all faults, against 280. |
| A heartbeat goes ahead of an outrun vetting | 13, against 202, and 3 without that lining up. A power loss there took 65 s. But such nodes could hold their locks for ever. |
| Only for 6 s | 232. The tester's hang ended after 24 s. |
| A survey settles in working time, and the strain is read beside the wards | A cut on a disk of 500 ms took 29 s, against 34. But on one of 1.5 s five healthy nodes were evicted: a first call reads the disk at both ends, and had only 4 s. |
| A survey gets eight of the disk's round trips, and under strain evicts only for a plain cut | None was evicted there. One cut link among the starved took 32 s, since it needed two surveys. |
| A cut between two punctual nodes needs only one | 18 s. |
| A node that is alone in two surveys goes, though its report is not final | A cut in the slow crowd took 76 s, against over 120. |
| One wave starts no second | Six of twelve rejoining nodes that keep standing still are fenced once, and then not again. Their successors had always been fenced before they could state any lost time. |
| On a volume that earlier releases may share, the strain counts seven times | Old nodes that stood still for 10 s had been fenced after 8 by new judges, and were not any more. The stalls that were seen had faded too fast. |
| Suspects that clear themselves count, as they did in unrest | With messages of up to 800 ms and four joiners, 20 seeds lost 2 nodes. They had lost 34 without it, and 9 before this work. |

## Wrong guesses

- *The false fences in a crowd are verdicts that come too soon.* They were not. Those nodes had written nothing for 20 s. A survey that opened 0.4 s into the overload made them call each other, each call timed out after 1 s and was made again, and they never caught up.
- *In the slowest crowd they cannot log in again.* Some cannot. But most had a path, and waited for vetting.
- *Without unrest, 1,024 nodes that start together fence each other.* They did not. It was 1,024 that *leave* together which raised 18 suspicions. Slowing suspicion by the number of leavers left 6, four times as much still 6, and a fading memory of that number 1.
- *A lower cap would bring the crowd within 30 s.* Its verdicts came after 13 to 16 s of silence. The rest was slow guardians, who took up to 9 s to begin and 15 s to recover. No lower cap was tried.
- *The slow crowd lost nobody.* The sweep counted mounts that had ended, and a node that hardly runs does not notice its fence. It now goes by the view, which added one to three nodes both before and after.
- *Volumes without `early-fences` had unrest to protect them.* Stalls of 5 s cost them all eight nodes.
- *A slow network needs no rule.* Four seeds showed no difference. Twenty showed nearly four times the false fences.
- *A node that beats is better kept.* Not if it can do nothing else.
- *A successor could state the time that its predecessor lost.* Only the node's supervisor knows that it was alive, and a kill must not count. The view's number was simpler.
- *The watch clock can go.* By reading, lag, void leases, retention, surveys and the peers' timeouts all count on it to be slow. That was not tried.

## The price

- A node must write a heartbeat every 20 s in overload, where 24 s was promised. One that answered had up to 96 s. The 30 s win.
- One or two starved machines get no more time than before. Three that had a hiccup and then lose the disk take 20 s, not 6.
- Under strain a silent death takes about 20 s.
- Each member that sees strain reads up to 72 heartbeats twice a second, and a stand-in up to 16 more at each look.
- A second rack that fails within 3 s of the first is recovered in 3 s, not in one.
- On a slow network a cut takes up to 4 s longer.
- Until `retained-locks` is enabled, several nodes that stall and then die take 20 s, about as before.
- **The detector is not smaller.** Two further judges are gone. What unrest counted in the views is now one input of the strain. The watch clock, lateness and surveys are not.

## What is left

1. **Three tests of the sweep are marked as known bugs,** each with a limit that it must keep. [Their page](../bugs/overload-outlasts-the-verdict.md) has the causes.
2. **The first stall of a node that rejoins gets it fenced** if the process is stopped, or the whole machine. After 350 ms that looks just like a lost rack. Its jobs [keep their locks](retained-locks.md) if it lasts less than 3 s.
3. A recovery is about 26 round trips in a row, so no verdict can meet 30 s at 1.5 s each.
4. Stand-ins can make two fencers, and so a reset of the unit. The sweep counts resets: up to three in two runs of a crowd, and none under any other load. The tree before had none.
5. With four witnesses, a split into many sides may not find the largest. Overload and such a split were not tried together. Nor were lossy links, or LIO.
6. A stray key or slot is watched twice, so for 40 s under strain. A joiner that is fenced does not join again. A recoverer that dies under strain adds 20 s.
7. Lateness still sets a rejoining node's terms, beside lost time. Make them one, and then try to drop the watch clock's holds.
8. One or two starved machines [now give way](../bugs/a-starved-machine-held-up-the-farm.md). Three do not.
