# A thousand nodes: breaking the loops that feed themselves

## The problem

On 12 cores, mounting 1,024 nodes at once fenced 193 healthy ones. After all were killed, none had mounted in 35 s, and the disk had been reset 659 times. One node that was cut off held up a reader for 6.4 s at 256 nodes. Three loops fed themselves:
views delay heartbeats, which bring more views; a survey connects every pair; and fencers reset the disk against each other.

The simulator could show none of it, since computing took no time there. It now has *processors* (`env/src/sim/processor.rs`): 32 hosts share one, in slices of 3 ms, and each poll of a task costs 50 µs. The disk has one too, and takes 2 to 4 ms.
The tests are in `cluster/tests/simulated/crowds.rs`. They have no file system; each node calls three others at every view, in place of the lock table.

**The roofline** is the view. One costs each node about 30 polls, so 32 nodes to a processor can follow about 20 views a second. Whatever needs a view for each of 64 deaths takes seconds.

## What each change gains

Seed 0, in virtual time. Each row takes out one change and leaves the rest.

| Without | Test | Then | With it |
|---|---|---|---|
| the stretching of timeouts (`detection/unrest.rs`) | 256 nodes, on processors of up to 7 times the usual cost | a healthy node is fenced after 44 s, before all have mounted | all mounted in 15 s, and none fenced at up to 31 times |
| the lateness in heartbeats, as a sign of unrest | the same | not all are trusted after 60 s | the same |
| a late node's longer patience | the same | mounted in 48 s, and later two fenced | the same |
| witnesses (`detection/survey/`) | 256 nodes, split 129 to 127 | 48.5 s, 386 views, 15,000 new connections | 2.5 s, 29 views, 1,300 |
| the clerk (`detection/clerk.rs`) | 64 of 1,024 paused | 2.74 s, 86 views | 0.82 s, 11 views |
| one reset for all (`recovery/fence.rs`) | 64 of 256 lose power, on a disk whose only proof is a reset | 64 resets | 3 |
| | a blackout of 1,024, on a disk that cannot list so many names (an earlier run, without the clerk too) | 1,024 resets | 2 |
| waiting for a fencer that beats (`recovery/fencer.rs`) | a fencer is held up for 5 s | a reset | none |

1,024 simulated nodes mount at once in 5 s, and in 4 s after a blackout. A split of 513 from 511 took 5.7 and 7.3 s in two seeds, and left the larger side whole.

## Real processes

256 nodes with `--rejoin`, on three cores of a busy machine, one run: all mounted in 21.5 s, and had written 26.5 s after all were killed. 64 that were paused cost 10 s, and one that was cut off 8.2 s, since this is unrest throughout.
One healthy node was fenced, [while it mounted](early-fences.md#what-went-wrong-on-the-way).

**1,024 nodes on 32 cores did not come back from a blackout in 35 s** in the first run. All had mounted, and only the victims were fenced when 64 were paused or killed. But the restart made 105 resets and 10,500 new logins, with 326,000 sockets open.
The simulator had shown none. There all die at one instant; here the killing takes a while, so the last to die have begun fences of the first. By reading, the loop was still there: the waits for a fencer and for another's reset ran on real time, and during a reset nobody beats,
so each reset made live fencers look dead. Those waits are now on the watch clock.

In the second run only 768 mounted. The other 256 gave up because the disk, on two cores, did not answer their first login in time. A mount now tries that again for a minute.

### The drills

    allmend measure --drill --nodes 1024 --rejoin --rack-size 64 --journal-size 16M

On 32 cores, of which the idle nodes and their disk take 8. Each figure is one run. The second set has all the changes below, but its host withheld 23%, 7% and 3% of the cores' time in its three runs; the first set's withheld none.
So the two cannot be compared, and no change has a figure of its own at this size.

| | Aim | First set | Second set |
|---|--:|---|---|
| all have joined, s | | 12.8, 3.4, 3.5 | |
| all have mounted, s | 30 | 37.6, 30.0, 29.8 | 54.4, 30.4, 24.2 |
| each has written after a blackout, s | 30 | all mounted, but the run was cut off after about 40 | 38.3, 35.1 |
| 64 killed: their files, s | 1 | 1.00 | 4.94, 2.28 |
| untouched files, s | 0.15 | 0.61 | 5.17, 2.01 |
| 64 paused: their files, s | 1 | 0.65 | 1.01, 0.69 |
| untouched files, s | 0.15 | 0.35 | 0.26, 0.07 |
| healthy nodes fenced | 0 | 0, 0, 0 | **2**, 0, 0 |

The two fences came during the start of the most starved run, which ended there. Its logs were not kept.

**The cluster is no longer what a start waits for.** After a blackout all 1,024 journals were replayed within 7.4 s. The rest lies between the join and the mount, where nodes finish one at a time, 27 ms apart, while two thirds of the cores are idle.
A wrong guess: that they queue for the same loop device, since each tried the lowest that was free. They now spread out after a lost race, and the pace is the same.

**It is the search for a free loop device.** In a further start (42.3 s, on a quiet host) seven in ten of the threads found asleep were in a `stat` under `/sys`, waiting for its one lock (`kernfs_dop_revalidate`). Each node looks at every device that is in use,
and each mount changes `/sys` dozens of times. So it concerns only many mounts on one kernel. With `--mount-args=--oldest-kernel`, which needs no loop device, and 3 to 4% of the time withheld:

| | Aim | Two runs |
|---|--:|---|
| all have mounted, s | 30 | 8.6, 7.3 |
| each has written after a blackout, s | 30 | 16.1, 18.1 |
| 64 killed: their files; untouched files, s | 1; 0.15 | 3.42, 4.03; 1.94, 4.21 |
| 64 paused, the same | 1; 0.15 | 0.78; 0.27 |
| `half` | 2 minutes | 512 left within 35 s, and were back before the 45 s of load had ended. The p99 was 30 s, and **61 calls counted as hung** at the end. |
| `costs`: messages; disk commands | 9.1; 1.8 | 41.8; 15.7, at 834 operations a second of 3,072 |
| wrong answers | 0 | 0 |

No healthy node was fenced, but that was not checked for `half`, which failed first.

**A kill costs more than a pause.** Half of the accusations took 0.5 s to get into the view. The guess was that the clerk, which has a connection to everybody, spent its share of a core on telling them of each view. It now tells only the petitioners.
That showed no gain. What else differs is that 64 successors start at that very moment on the survivors' cores; clearing their huge pages alone is a seventh of a start.

Made cheaper by reading, for each node: a tick looks only at links that are not at rest; the keepers are not worked out again for a view that changes none; two views are compared in one pass; joins and leaves are written in batches.

### The third set

The search for a loop device now draws each number from a quarter more than the last, whether it found the last in use or lost a race for it. The search alone, copied into a script that 1,024 processes ran at once on 12 busy cores, three times each:

| | Looks at `/sys` | Time |
|---|--:|--:|
| before | 450,000 to 530,000 | 1.7 to 2.5 s |
| now | 25,000 | 0.6 to 0.8 s |

Whole starts on those cores showed no gain, since they waited for processors. 512 nodes took 8.0 and 11.0 s before, and 11.3 to 11.7 s after. With slow heartbeats, 1,024 took 26 s before and 38 s after; with the usual ones 64 s before, and 35 s and over 70 s after.
On 32 free cores the gain is plain. These are the drills of `da52e03c`:

| | Aim | Each run |
|---|--:|---|
| all have mounted, s | 30 | 8.9, 5.7, 6.3, 6.1 |
| each has written after a blackout, s | 30 | 11.5, 12.9, 11.0, 10.7 |
| 64 killed: their files; untouched files, s | 1; 0.15 | 2.57, 3.13, 1.16, 1.97; 2.68, 2.51, 0.68, 1.89, with 28, 86, 0 and 14 false alarms |
| 64 paused, the same | 1; 0.15 | 0.63, 0.72, 0.63, 0.67; 0.068, 0.081, 0.066, 0.070 |
| `half`: back after, s | 120 | 23, 30, 21, 21. The longest waits were 14, 28, 15 and 14 s, with 60, 208, 73 and 66 false alarms. |
| `costs`: messages; disk commands | 8.7; 1.67 | 6.8, 7.1, 6.8, 6.8; 1.86, 1.91, 1.91, 1.87, at the full rate |
| wrong answers, hung calls | 0 | 0 |
| healthy nodes fenced | 0 | 0, 0, 0, **1** |

The host withheld 2% of the cores from the first two runs, and up to a quarter in their worst two seconds. From the others it withheld next to nothing. `fsck` was clean after the first and the third.

**The second run never ended.** After its last drill, while all nodes were leaving or in `fsck`, the machine was saturated for eight minutes, and the run was killed. There are no logs of that.
In the third that phase was watched. It took 13 s, with 400 threads ready to run, 294,000 sockets at its start, 8,232 suspicions of nodes whose ports refused connections, and 106 false alarms.

**The fourth run failed: a healthy node was fenced,** 1.4 s into `half`. It was one of the 512 that had been told to leave. No call failed, and its successor joined. The cause was not traced, and the run ended without `fsck`.

**Telling a view only to the petitioners is not what makes a kill slow,** as far as the simulator can say. In three seeds, 64 killed nodes of 1,024 were gone after 0.8, 1.3 and 1.4 s, and after 1.0, 1.1 and 2.0 s when every connected node was told.
With successors that start at once, all were back after 0.9 to 1.3 s either way. Real processes were not compared.

### A fourth loop

At 8 operations a second for each of 1,024 cold nodes, `farm` collapsed: 4,500 a second of 8,192, a p99 of 17 s, and 27.8 messages for an operation against 4.9 at 64 nodes.
128 nodes on four shared cores did the same, and their counters showed why. The top directories were made in a row, so they share one partition, which every node wants at once. Its keepers are busy, and so seem slow.
Any node may then [move the partition](detours.md) once in each view, upon which all ask the next keeper, who is busy too. Meanwhile each waiting call asks every 5 or 100 ms who has the lock.

| 128 nodes offered more than they can do; one run each, on a busy machine | Messages for an operation | Detours | Takeovers | Roll calls |
|---|--:|--:|--:|--:|
| before | 27 | 2,800 | 800 | 33,000 |
| a partition stays put after four detours; lasting waits ask ever less often | 194 | 20,500 | 2,500 | 189,000 |
| and no roll call once its rounds have grown to 100 ms; very late answers lengthen them too | 7.8 | under 20 | 310 | under 20 |

The second row is from a busier moment, so it shows only that those two changes were not enough. The roll call had taken an answer later than 384 ms for no evidence of load, and so never slowed down in the worst overload.
In the third row 64 nodes took 7.0 messages. The calls still waited for seconds, as they must in an overload.

**At 1,024 it is not cured.** Even at 3 operations a second for each node, two loads that had begun just after a blackout collapsed, with 87 and 305 false alarms. A third did not, but was cut off before its comparison.
Those of the third set did not either, and both [on separate machines](many-machines.md#1024-nodes) did.

## Suspicion

The prototype stretched the timeouts by the number of suspects that clear themselves. That is kept, counting each node once so that one sick machine stretches nothing. **It was not enough.** A slow node needs three round trips to clear itself, and loses
the race for the view meanwhile. So 150 suspects cleared at four a second, the evidence faded faster than it came, and the same nodes were suspected again. A measure of overload must not need the view. Each heartbeat now says how late its writer has been, and a watcher
that is about to suspect a late node reads 64 of them. Only lateness far beyond its own counts, since a stall of the disk makes everybody late and is the watch clock's business.

Having the clerk clear suspects was weighed and dropped. A recovery relies on only the node itself being able to.

**Two acts on stale evidence** were found by the same test, and both were old. A watcher that kept losing the race for the view went on trying for seconds, and then accused a node that had long cleared itself. And it gave its verdicts after that, on readings from before:
a node was fenced 5 s after it had begun to beat again. Verdicts now follow the reading at once, and an accusation is dropped after eight lost races.

**Two limits were too tight.** Unrest delayed no fence beyond 15 s, and in some seeds a starved node took longer to log in again. It is now 24 s for a silent node, and unbounded but by the stretch for one that answers, which is not dead.
And when three neighbours on the ring died together, the third was missed only by its next watcher, so a rack took 1.04 s. A node that misses both of its own now reads the next four too: 0.90 s.

## The survey

Each node calls 16 witnesses, the next slot among them, and those who keep it waiting. The old judge evicted the node with the most cuts, again and again. On a sample that wears down both sides of a nearly even split. Connected components do not do either:
one node that reaches both sides, or one answer from before the cut, makes them one. So a side is grown from a seed, by the node whose links to it are whole by the widest margin, and only those with a known cut to the winners go. The winning side then stays whole whatever the sample.

Three wrong guesses, all at 1,024 nodes:

- **Calling 48 more witnesses whenever some did not answer.** The new calls counted as unanswered at once, so nodes of both sides stepped back, cleared themselves and made unrest. There was no verdict in 15 s. More are called only in a cluster of up to 65, or by a node that has hardly found its side.
- **Every node read the heartbeats of all who kept it waiting,** at each tick. In a split that is dozens of scattered sectors for each node. During a survey it reads only those that it watches.
- **The judge was on the losing side, and evicted itself** with the first 48. The verdict came 2 s later from the next judge. Meanwhile losers had begun to recover losers, were evicted in turn, and cost six resets. A judge now goes last, and no recovery of the evicted begins while the survey is open.

## Fencers

A fencer's note was a random number. It now says where its writer beats, with no change of the format, so a second fencer waits up to 10 s for one that lives.
A reset proves every fence whose key had gone before it. Fencers that need one wait for a random time, drawn so that few are early, and the first records all.

## 2,048 slots

The tables of sectors could have doubled in place. But the stand-ins, and all that a repair reads without a superblock, have the same place on every volume. So a *wide* volume has a second set of tables after those, and any other is laid out as before.
The default stays 256 slots, since every mount reads every control sector. Journals take an eighth of the disk at most, unless the slots asked for do not fit that at 4 MiB each; `mkfs` says so if they take a quarter.

## What is left

- [With 1,024 real processes](#the-third-set), a killed rack costs three times its aim, and untouched files wait as long. An operation takes 1.7 times the disk commands that it takes among 64.
- On a disk that cannot keep up, a cold load [collapses, and healthy nodes can be fenced](many-machines.md#1024-nodes).
- The keepers of the top directories serve every cold node, and are sometimes suspected for it. Each such view makes all ask again.
- Nodes that cannot rejoin still cost a view each to be declared void, so 64 of 1,024 take 4 s. The clerk cannot write those: each must be the very next view after its mark.
- Heartbeats in the lobby hide each other when a thousand nodes share its 224 sectors. A fencer there counts as alive if anybody beats in its sector.
- With one cut link in a large cluster, the judge sees only that link, and may evict the sounder end.
