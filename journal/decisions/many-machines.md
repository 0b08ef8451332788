# The question for separate machines

**Does the rate of `farm` grow with the nodes, toward 625 operations a second for each, and what stops it?** And is every answer still right when a machine loses its power under that load?

**On these machines it does not grow beyond 64 nodes.** Warm, 64 nodes made 874 a second each, and 128 only 345. Two things stop it:

1. **Ours: [the hottest directory jams](../bugs/a-polled-directory-jams-on-a-slow-network.md)** when round trips take milliseconds. A trial build without that made 569 for each of 128.
2. **The machines': the link to the disk,** which carried about 34,000 commands a second. Beyond that the rate does not level off but falls, which is ours again.

**No answer was wrong,** and `fsck` was clean after every run that ended. But calls took over 30 s at 256 and 1,024 nodes, and in one run of 1,024 five healthy nodes were fenced. What a faster disk would allow is still not known.

## Why one machine cannot say

An operation costs about 430 µs of processor time, all told. So 32 cores carry 75,000 a second, which is the share of 120 nodes. A thousand need 275 cores, and take 8 just to idle.
On one machine a keeper that everybody wants also gets only its share of a core, and [that is what fails first](crowds.md#a-fourth-loop).

## What may stop it

Written down beforehand, to be checked against the run:

| Limit | Expected at | Shows as |
|---|---|---|
| The disk's link: assets that each node reads for itself | 500 MB/s is about 50,000 operations a second, from cold | the disk's bytes stand still; `--warm` lifts it |
| The owner of the hottest directory, which has one thread and a sixth of all frames | 200,000 to 400,000 | one node at a full core; creates and renames slow first |
| The keepers of the top directories, from cold | some hundreds of nodes | `locks.detours`, and waits "for its keepers" |
| The stand-in disk's eight cores | 300,000 commands a second | its processor time |

## The plan

The smallest that shows a trend is three sizes. With four nodes to a machine of four cores, that is 16, 32 and 64 machines, and one more for the disk.
`scripts/hosts` has each step, and [docs/scale.md](../../tools/bench/scale.md#method) the commands. At each size: flat out, and then at 625 a second for each node, with one machine's power cut in the middle.

A second question has come up since, which the 64 machines can answer with 16 nodes each: **is the [collapse of 1,024 cold nodes](crowds.md#a-fourth-loop) the cluster's own, or only that of 32 crowded cores?**

## The rehearsal

    scripts/hosts rehearse 4 3 --scale 0.05 --rate 1000 --warm-up 1s -d 8s

Four network namespaces on a bridge, each with its own processes and mounts, on a busy machine. The fourth lost its link and all its processes after 2 s. The other nine nodes waited 0.44 s at most, and gave no wrong answer.
378 answers were held against other hosts' changes, and `fsck` found the volume clean.

## The machines

Virtual machines on AMD EPYC under Linux 7.3: four cores for the nodes, and eight for the disk, which was in memory. Their hosts withheld a tenth to a fifth of the cores' time, and from some over half.
The network is a tunnel that runs on those cores. An idle read of 4 KiB took 1.4 ms. **They are slower than [the earlier ones](../checks/scale-up-to-4eb8f01.md), or the code is, or both:** two made 22,500 a second then, with code twice as fast as `4eb8f01`, and make 5,500 with `4eb8f01` now.

`allmend disk bench` from 16 machines at once:

| The disk's machine | Writes, MB/s | Reads, MB/s | Reads of 4 KiB a second, eight deep |
|---|--:|--:|--:|
| The first, which lost 41% of its time and was replaced after one run | 243 | 324 | 39,000 |
| The second | 299 | 545 | 89,000 |
| The second, 35 minutes later | 368 | 585 | 76,000 |

`farm` got far fewer commands through. Three runs, of 128 and 256 nodes and with very different bytes, stood at 33,000 to 35,000. In those even the kernel on the disk's machine took 17 to 51 ms to answer, and another machine's 4.
The disk's process used 1.2 of its 8 cores, and the tunnel's nearly one. So the queue is in the link. Presumably many shallow sessions need more packets for a command than a few deep ones.

## The runs

All of them, of `da52e03c` unless it says otherwise, and each made once. Flat out is `--threads 8 --warm-up 10s -d 20s`, and 15 s on two machines.

| Machines | Nodes | Flat out | Operations/s | p99 | Longest | To the disk and back | Disk commands/s | What stops it |
|--:|--:|---|--:|--:|--:|--:|--:|---|
| 2 | 8 | cold, `4eb8f01` | 5,500 | 62 ms | 0.12 s | | 5,500 | processors |
| 2 | 8 | cold | 8,600 | 58 ms | 0.12 s | | 6,500 | processors |
| 16 | 64 | cold, the first disk | 22,000 | 213 ms | 1.6 s | | 19,400 | that disk |
| 16 | 64 | cold | 37,900 | 114 ms | 0.42 s | | 28,300 | round trips |
| 16 | 64 | warm | 55,900 | 97 ms | 1.2 s | | 27,600 | round trips |
| 16 | 64 | one shot, two jobs a node, 10 s | 37,200 | 36 ms | 0.14 s | 2 ms | 21,300 | round trips |
| 32 | 128 | cold | 39,900 | 219 ms | 0.76 s | 24 ms | 35,000 | the link |
| 32 | 128 | warm | 44,100 | 827 ms | 5.1 s | 4 ms | 27,700 | one `frames/`, with 77% of the long waits |
| 32 | 128 | warm, a hush of up to 200 ms | 72,800 | 164 ms | 0.70 s | 17 ms | 34,100 | the link |
| 64 | 256 | cold | 10,300 | 3.7 s | 29.4 s | 51 ms | 33,200 | the link, and three jammed directories |

Four more runs [found the jam's cause](../bugs/a-polled-directory-jams-on-a-slow-network.md#the-trials). At 256 nodes the disk's machine lost nearly three cores to its host, against under one at 128, so part of that fall is not ours.
But an operation also took 2.3 disk reads instead of 0.5, and 7.3 messages instead of 2.8: the caches never warmed, and leases lapsed 54 times a second.

In the paced runs one machine was cut off, and then lost its power. Beyond 64 nodes the rate asked for was known to be too high, so their jobs ran in sequence (`--sequential`), which builds no backlog.

| Machines | Nodes | Asked of each | Survivors' operations/s | Longest wait where the dead had never been, or only cached | Anywhere | Over 30 s |
|--:|--:|---|--:|--:|--:|--:|
| 2 | 8 | 625, warm | 2,500, all | 0.86 s | 0.88 s | 0 |
| 16 | 64 | 625, warm | 37,500, all | 1.6 s | 18.5 s | 0 |
| 32 | 128 | 625, warm | 37,500 of 77,500 | 0.74 s | 3.7 s | 0 |
| 64 | 256 | 625, warm | **did not run** | | | |
| 64 | 256 | 625, cold | 14,900 of 157,500 | 1.3 s | 30.1 s | **1** |

Only the victims were fenced. The long waits are in jams that had begun before the loss. 618,000 answers were held against other machines' changes.

**The warm run of 256 was lost by a mistake.** Filling the caches took ten minutes instead of the seven expected, and the time limit of the command that waited for it ended five machines' nodes. It was not repeated, so there is no warm figure at that size.
Until then nobody had been fenced, through ten minutes of a saturated link and nearly 200 false alarms.

## 1,024 nodes

16 on each of 64 machines, with the drills' load: `--scale 0.1 --rate 3072`, from cold.

| | Default timeouts, 10 s | Heartbeats of 250 ms, 45 s, and a machine lost after 28 |
|---|--:|--:|
| All had mounted after | 24 s | 26 s |
| Operations a second | 2,300 | 2,200 |
| To the disk and back | 340 ms | 360 ms |
| Longest wait | 43 s | 78 s |
| Calls over 30 s, or unfinished at the end | **37** | **10,591** |
| Requests for a lock that is granted | 7 | 14 |
| Healthy nodes fenced | 0 | **5**, and four calls got `EIO` |
| Wrong answers | 0 | 0 |
| All had left after | 63 s | 50 s |

The meter gives up on a round trip after 500 ms, so those are lower bounds. A driver that has a hung call skips its audit, so these runs were checked less.

The guess after the first was that heartbeats, which were half of all commands, had filled the link. The second, with `--suspect-after 750ms --fence-after 1500ms` too, cut them to a fifth, and collapsed just the same, long before the loss.

Meanwhile the same load [did not collapse on 32 cores](crowds.md#the-third-set). **So it is not crowded cores that it takes, but any shortage, and then the cluster makes it worse.** In the first run an operation cost 64 messages and 18 disk reads; without a collapse it costs 7 and under 2.
Waiting calls ask again, keepers then probe the holders, and a node that is kept waiting reads the other's heartbeat from the very disk that is short. Nothing limits what a node sends to a disk that is behind, and heartbeats queue with the rest.

Four of the five fenced nodes had given up a silent connection to the disk, and needed 4 to 6 s to log in again. They were fenced after 9 to 12 s without a heartbeat. The fifth was fenced before the loss; its recovery reports a silence of only 56 ms, which is not explained.

When all left at once, 317 nodes of the first run were suspected 2,912 times because their ports refused connections, although every one left cleanly.

## The guesses, checked

| Guess | Found |
|---|---|
| The disk's link, at 500 MB/s | The link, but by its commands. It was full at 293 MB/s, and at 163. |
| The hottest directory's owner, at 200,000 and a full core | That directory, at 40,000. No node ever used half a core. It waits for round trips. |
| The keepers of the top directories | Not seen up to 256 nodes. At 1,024 the disk hid it. |
| The disk's cores | It never used over 1.5. |

## After early fences

**The question,** written before the run. Busy nodes are now fenced after 0.35 s of silence, and each block is fetched once. Does a full link get healthy nodes fenced now, and does the rate grow up to that link's limit?
One machine cannot say, since it has no link to fill. The smallest cluster that filled it before had 32 machines.

**The runs.** A release build of `d114a975`, with `--rejoin`, flat out and from cold, once each. The hosts had 4 cores, and the disk's machine 8. These machines were far slower than the earlier ones: their hosts withheld 16 to 26 cores, up to 3.3 of them the disk's.
So the rates compare only with each other.

| Code | Machines | Nodes | Operations/s | p99 | Longest wait | To the disk and back: median, worst host |
|---|--:|--:|--:|--:|--:|---|
| `e0fb3075` | 16 | 64 | 16,300 | 0.39 s | 1.7 s | 4, 45 ms |
| `d114a975` | 16 | 64 | 14,600 | 0.36 s | 4.7 s | 8, 62 ms |
| `d114a975` | 32 | 256 | 5,800 | 2.7 s | 59 s | 23, 198 ms |

In the second run the disk's machine lost 2.2 cores to its host, against 0.1 in the first, so that pair decides nothing.

**Both answers are bad.** The rate falls from 64 to 256 nodes. And nine healthy nodes were fenced, some of them twice. Eight were on one machine, after 1.0 to 3.0 s of silence, and the ninth after 0.55 s. Why they were silent was not traced.
The earlier runs of 256 nodes had fenced nobody, so early fences may have made this worse. No run here compared the two.

All processes of one machine were stopped 20 s into that run. Its eight nodes were recovered after 7.2 s of silence. 19 calls counted as hung. No answer was wrong, no call failed, and `fsck` was clean.

Not run: 1,024 nodes, a real loss of power, and warm caches. The cluster took 24 core-hours.
