# One verdict of death

**Not finished, and not in the tree.** The code, its model and its tests are at 91f113ee, and the paths below are that commit's. To go on with it, apply `git diff 57359f2c 91f113ee`.
[What is left](#what-is-left) says what must happen before it is merged.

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
- A heartbeat that stands still keeps counting, since the starved are silent too. But it counts only for what it states, and for 20 s.
- The usual time counts on the watch clock. The strain and the cap count in *working time*: real time, in which a gap between the judge's own heartbeats counts for at most 2 s. They count from when that judge first saw that heartbeat, guardian or not.
- A port that refuses needs no strain. A node that answers gets the cap if there is any. A failover, or a raised `--fence-after`, outlasts the cap.

`Evidence::time_left` in `detection/verdict.rs` is all of it. Judges only read heartbeats, so those may be plain writes. No format changes.

The same figure slows suspicions, surveys (to 12 s at most), calls to peers, and the wait for another fencer. Under strain a member also stands in for far slower guardians after it on the ring.

`tools/models/check-verdict` checks the rule, and catches five planted mistakes, in 8 s of a core. It is a model of the arithmetic for one ward and two judges. It has no surveys, no stand-ins and no recovery.

## Figures

`cargo test -p allmend-cluster --test simulated sweep:: -- --nocapture`. Each cell is the worst time from fault to recovery in seconds, before → after. In bold are the healthy nodes that lost their mounts, over all seeds.
There are 16 nodes and 4 seeds, but 2 for the two slowest disks and the crowds. A crowd is 128 nodes on four processors, of which four die. "Before" is `2bbb3709`. The rule was tuned on these same seeds. Twelve more, on the rows down to 300 ms, gave no false fence and no recovery over 29 s.

| Load | Power loss | Crash and remount | Cut from peers | Cut from the disk | Four more mount |
|---|--:|--:|--:|--:|--:|
| Calm | 1.6 → 1.6 | 0.8 → 0.8 | 3.7 → 3.7 | 6.3 → 6.3 | |
| The victim has just stalled for 0.4 or 2 s | 1.6 → 1.6 | | | | |
| Four victims have just stalled for 1 s | 18 → 5.7 | | | not run → 21 | |
| Half stand still for 1.4 s, and run for 0.4 | 37 → 22 | 0.8 → 0.8 | 63 → 17 | 57 → 22 | |
| Half stand still for 5 s at a time | 42 → 22 | 0.8 → 0.8 | 30 → 17 | 64 → 22 | |
| For 12 s | 90 → 22 | 0.8 → 0.8 | 17 → 17 | 62 → 22 | **3 → 0** |
| For 10 s, and the disk stutters | 3.5 → 21, **32 → 0** | 1.2 → 1.1, **32 → 0** | 15 → 15, **32 → 0** | 11 → 21, **32 → 0** | **48 → 0** |
| A disk of 100 ms | 4.3 → 4.6 | 2.9 → 2.9 | 7.1 → 7.1 | 8.6 → 8.7 | |
| 300 ms | 15 → 15 | 11 → 12 | 19 → 21 | 32 → 29 | |
| 500 ms | 24 → 24 | 15 → 15 | 29 → 34 | 37 → 35 | |
| 1,500 ms | 70 → 61 | 45 → 45 | 87 → 93 | 100 → 61 | |
| A crowd, up to 10 times too slow | over 120 → 29, **1 → 0** | 13 → 5.8 | over 120 → 27, **1 → 0** | over 120 → 32, **1 → 0** | |
| Up to 30 times | over 120, **58 → 62** | 18 → 25, **11 → 40** | over 120, **79 → 55** | over 120, **74 → 64** | **3 → 59** |

Of the crate's older tests, one fails: when 1,024 leave at once, one wrong suspicion is raised, and none is allowed. Nobody is fenced for it.

**On real processes,** the testers' reproducers, once each, on an unoptimised build. "Before" is their own figure.

| Case | Before | Now |
|---|---|---|
| Six of twelve stand still for 10 s, and the disk stutters | all six fenced | none |
| Four lose the disk, or freeze, after a hiccup | 70 s; 24 s | 21 s; 8 s |
| \* A second recoverer, or a thirteenth mount, meets a starved node | it is fenced | it is not |
| \* Six stand still for 12 s as they mount | 4 to 6 mounts fail | none |
| \* One is cut off among the starved | 49 to 57 s | 16 to 19 s |
| One freezes on a disk of 1.5 s | fence begun after 33 s, recovered after 76 | **29 s and 70 s: not fixed** |

\* With `--fence-after 3s` added. Without it these scripts stop early, since their first pauses already get a node fenced. So did the one that was also run without this work. The likely cause is that a node with retained locks now asks for an early fence. With that option, the three scripts of the first two starred rows show their bugs without this work.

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
| No vetting after a pause below 2 s (an experiment, not kept) | In the slowest crowd, mounts alone cost 1 node instead of 69, and a power loss 1 instead of 63, in 65 s. See the first item of what is left. |

## Wrong guesses

- *The false fences in a crowd are verdicts that come too soon.* They were not. Those nodes had written nothing for 20 s. A survey that opened 0.4 s into the overload made them call each other, each call timed out after 1 s and was made again, and they never caught up.
- *In the slowest crowd they cannot log in again.* Some cannot. But most had a path, and waited for vetting.
- *Without unrest, 1,024 nodes that start together fence each other.* They did not. It was 1,024 that *leave* together which raised 18 suspicions. Slowing suspicion by the number of leavers left 6, four times as much still 6, and a fading memory of that number 1.
- *A lower cap would bring the crowd within 30 s.* Its verdicts came after 13 to 16 s of silence. The rest was slow guardians, who took up to 9 s to begin and 15 s to recover. No lower cap was tried.
- *The watch clock can go.* By reading, lag, void leases, retention, surveys and the peers' timeouts all count on it to be slow. That was not tried.

## The price

- A node must write a heartbeat every 20 s in overload, where 24 s was promised. One that answered had up to 96 s. The 30 s win.
- One or two starved machines get no more time than before. Three that had a hiccup and then lose the disk take 20 s, not 6.
- Under strain a silent death takes about 20 s.
- Each member that sees strain reads up to 72 heartbeats twice a second, and a stand-in up to 16 more at each look.
- **The detector is not smaller.** The crate has 220 lines more. Unrest and the second judge are gone. The watch clock, lateness and surveys are not.

## What is left

Before it is merged:

0. **`a_thousand_leave_at_once_and_none_is_suspected_for_it` fails.** In the run before the last change, the first suspect was the clerk, 0.4 s into the leave. A watcher that is itself leaving could wait longer.
1. **A node whose turns come over 0.6 s apart seems never to beat again.** Each such pause asks for vetting (`VETTING_PAUSE_MIN` in `iscsi/src/connection.rs`), and the next pause comes before the write. This is why the slowest crowd fails, and with the cap it fails worse than before. That vetting bears on safety, so it must not just be lengthened. Perhaps a heartbeat that renews no lease may skip it. The logins' fixed timeouts (1, 2.5 and 5 s) come next.
2. **Three tests of the sweep are marked as known bugs:** the two crowds and the very slow disks. A recovery is about 26 round trips in a row, so no verdict can meet 30 s at 1.5 s each. Surveys on slow disks got 2 to 6 s slower.
3. **Volumes without the feature `early-fences` state nothing,** so they have no strain, and have lost unrest. Nodes of 0.2.0 state at most 1 s, which gives 7 s, and still judge in the old way. Neither was run.
4. **A slow network under punctual heartbeats is no strain.** Surveys that found no cut used to lengthen the next. Now nothing does. The sweep lacks that load, and also lossy links, two controllers and LIO.
5. **Stand-ins can make two fencers, and so a reset of the unit.** The slowest crowd showed one. The sweep counts resets, and the other loads had none.
6. With four witnesses, a split into many sides may not find the largest. Overload and such a split were not tried together.
7. Nothing but the strain keeps one wave of early fences from starting the next. The sweep's small clusters do not rejoin.
8. The five other tests of 1,024 nodes passed before the last change, to leavers, and have not run since. Run those, the crowds on new seeds, the whole file system's simulations, and the system tests. The last three were never run.
9. Reword F17 and F27 in `tests/promises/list.md`, add a line to `CHANGELOG.md`, and give each bug its page. `tools/bench`'s rack drill still waits for unrest to end.

To finish the one rule:

10. `key_if_dead` in `membership/full_table.rs` is a third judge, with no strain. It only takes a registration.
11. A stray key or slot is watched twice, so for 40 s under strain. A joiner that is fenced does not join again. A recoverer that dies under strain adds 20 s.
12. Lateness still sets a rejoining node's terms, beside lost time. Make them one, and then try to drop the watch clock's holds.
13. A survey still has its own verdict. In overload it should evict only those who reach nobody that stays.
