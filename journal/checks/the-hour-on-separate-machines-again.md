# The hour on separate machines, again

**The question,** written before the run. [The first hour](an-hour-on-separate-machines.md) had two healthy nodes fenced after short stalls, and calls of over 30 s on a starved host. Rules for stalls and starvation have changed since, and only hosts of their own stall independently.
Does `farm` now stay right and alive for an hour, with no false fence? The machines and the commands are those of that run.

## It missed three of its four aims again

15f29581, with `--rejoin`, 200 TB and journals of 256 MiB, from cold, through 178 faults. That commit has this release's fixes of stalls, but not its last ones of starved nodes, narrow links and lock queues. It was run once.

| Aim | Outcome |
|---|---|
| No answer is wrong | **One was,** of 142.2 million. It was [a read that ended short](../bugs/a-cached-read-ends-short-before-an-error.md) at the instant when all of Allmend was killed on its host. That was done 26 times. |
| No call takes 30 s | **41,843 did, all on two starved hosts.** Counted from when they were due, their steps waited up to 662 and 146 s. On the other thirty the longest wait was 12 s. |
| No healthy node is fenced | **Two were,** one on each of those hosts, at their first stall, after 0.42 s. A third [gave way](../bugs/a-starved-machine-held-up-the-farm.md) for want of processor time. Each had a successor within 3 s. |
| `fsck` is clean | It was. |

The farm made 39,495 operations a second, with a p99 of 3.7 s. On the other thirty hosts that was 109 to 248 ms. No call failed, and no takeover killed a driver.

**No node was fenced early after a stall of which it had cleared itself,** so [that fix](../bugs/a-shaky-machine-was-fenced-early.md) held, and one node cleared itself 13 times in ten minutes. A first stall of over 0.35 s cannot be told from a death, which is the price of recovering one in 0.5 s.

The two hosts lost 20% and 15% of the whole hour to their own hosts. The first kept up for 36 minutes, and then made between 500 and 3,700 operations a second, of 1,250 asked.
We take the hung calls for its backlog, since its driver ran out of threads. **That was not traced,** and another host lost 18% and had no hung call. So the count is far worse than the first hour's 146, and one run cannot say whether the machines or the code made the difference.

| Fault | Times | Its nodes were recovered after: median, longest |
|---|--:|---|
| Power lost | 26 | 0.57 s, 2.4 s |
| Paused for 5 s | 26 | 0.63 s, 2.8 s |
| Cut from everything | 26 | 1.7 s, 2.2 s |
| Cut from its peers | 25 | 0.86 s, 4.5 s |
| Nodes killed | 25 | 0.53 s, 1.8 s |
| Reloaded; restarted | 25 each | They were back after 11 and 4.2 s at most. |

## The disk was too small again

It had 32 GB of memory and 16 of swap, and the volume took 45. It was using swap well before the end, which may have lengthened waits.
After the hour, while the hosts were copying their records to the volume, the kernel killed it. It was started again three minutes later. All copies then finished, all 64 nodes left cleanly, and all 32 records could be merged.

The cluster took 154 core-hours.
