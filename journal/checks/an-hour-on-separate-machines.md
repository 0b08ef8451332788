# An hour on separate machines

**The questions,** written before the runs. On one machine no host can lose its power or its link, and 64 nodes at the brief's rate leave it no time to spare.

1. Does `farm` stay right and alive for an hour at 40,000 operations a second, while machines lose their power, pause, are cut off and restart? At 161dce14, 3,730 calls took over 30 s in 850 s.
2. Do 256 and 1,024 nodes still evict each other when the disk's link is full and a rack is lost?

[Sixteen hosts of four cores had no time to spare](the-faster-system-on-separate-machines.md), so the first takes 32, with two nodes each, and a disk on a machine of eight.
**These machines' speeds vary by the minute, and their network is a tunnel on their own cores.** Each run was made once.

## The hour: it ran to its end, and missed three of its four aims

2d18e68b, with `--rejoin`, 200 TB and journals of 256 MiB, from cold. One host met a fault every 20 s, which makes 178.

| Aim | Outcome |
|---|---|
| No answer is wrong | **Six were,** of 142.6 million operations. Each was [a read that ended short](../bugs/a-cached-read-ends-short-before-an-error.md) with no error, at the instant when all of Allmend was killed on its host. That was done 26 times. No survivor had one. |
| No call takes 30 s | **146 did,** all on one host, which lost 46% of its time to its own host in the first nine minutes. Counted from when they were due, its steps waited up to 122 s. The next worst host had 27 s. |
| No healthy node is fenced | **Two were,** after stalls of 0.38 and 0.42 s. Each had stalled and cleared itself less than 35 s before. One was on that host. |
| `fsck` is clean | It was. |

The farm made 39,618 operations a second, with a p99 of 336 ms. The steps of hosts that were down are skipped. No call failed, and no takeover killed a driver.

| Fault | Times | Its nodes were recovered after: median, longest |
|---|--:|---|
| Power lost | 26 | 0.57 s, 1.5 s |
| Paused for 5 s | 26 | 0.61 s, 1.2 s |
| Cut from everything | 26 | 1.7 s, 2.5 s |
| Cut from its peers | 25 | 0.87 s, 1.9 s |
| Nodes killed | 25 | 0.49 s, 0.96 s |
| Reloaded; restarted | 25 each | They were back after 5.3 and 6.4 s at most. |

**A loss of power is imitated:** the host's links drop everything, and all of Allmend's processes are killed. The driver lives on, so that its record is checked. A real one would have ended the six readers too.

**The disk's memory nearly ran out,** since the journals and the frames took 34 GB. It was given swap after 35 minutes. That may have lengthened later waits.

## 256 and 1,024 nodes: none was evicted

No answer was wrong, no healthy node was fenced, and `fsck` was clean. The disk was one LUN.

| | 256 nodes, 32 hosts | 1,024 nodes, 64 hosts | 1,024 nodes, 64 hosts |
|---|---|---|---|
| Commit | 2d18e68b | 03adc536 | 03adc536 |
| Load | flat out, 8 jobs a node | 3,072 a second | flat out, 2 jobs a node |
| Fault | 3 hosts in turn lose their power | 2 do | The disk's link is held to 800 Mbit/s for 70 s. Meanwhile 64 nodes are cut off for 40 s. |
| Operations a second | 36,261 | 3,044 | 1,476 |
| A round trip to the disk | 52 ms | 126 ms | 204 ms |
| Recovered after | 2.9 s; 4.5 s at most | 7.9 s; 13 s at most | **16 to 35 s, and one after 61 s** |
| Longest wait | 5.5 s | 26 s | **116 s; 1,268 calls took over 30 s** |

The 1,024 joined within 21 s, and all left cleanly. At 161dce14 the paced load got 114 and 237 of them fenced, and its useful work was 280 a second.

**So the second question's answer is no, but its other aim is missed:** behind a full link, calls and recoveries take over 30 s. A driver that has had a hung call makes no audit: one in the hour, and all in the last run.

- The verdict's patience under strain is 20 s, and each later step then took 1 to 5 s.
- The recovery of 61 s spent 33 s after its replay, and ended just as its recoverer cleared itself of a suspicion. So we take it that the recoverer's own disk commands were held up. That was not traced.
- Two thirds of the waits were for locks, and 1,024 nodes on a tenth of the farm's files crowd its directories. An operation took 73 messages and 22 reads, heartbeats included.

## Method

    JOURNAL_SIZE=256M scripts/hosts disk 64
    scripts/hosts-faults $I/32 2 DISK 3600 --rate 40000
    scripts/hosts verdict DISK

    FAULTS=power EVERY=25 scripts/hosts-faults $I/32 8 DISK 110 --threads 8
    FAULTS=power EVERY=30 scripts/hosts-faults $I/64 16 DISK 100 --rate 3072 --scale 0.1
    EVERY=1000 scripts/hosts-faults $I/64 16 DISK 120 --threads 2 --scale 0.1

The last run's cap and cut were made from outside. The clusters took 200 core-hours.
