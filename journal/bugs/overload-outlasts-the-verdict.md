# Overload outlasts the verdict

**Open.** Found by the simulator's sweep of loads against faults. [The decision](../decisions/one-verdict.md#figures) has the figures.

| Load | What happens | Why |
|---|---|---|
| A disk whose commands take 0.5 s or more | A recovery takes over 30 s. | It is about 26 round trips in a row. |
| Processors that are 10 times too slow | A recovery can take over 30 s. Now and then a healthy node is fenced. | The guardians are slow too. A node that is called by many runs its tasks in order, so its turns come 2 s apart. It then writes nothing. |
| 30 times too slow | A recovery takes minutes, and a fifth of the nodes are fenced. | Their turns come over 0.6 s apart, so [they can write nothing](a-slow-node-never-beat-again.md). |
| Long stalls, on a volume without `early-fences` | One in eight of the stalled nodes is fenced. | A judge that has not seen the earlier stalls knows of no strain. Such a volume mounts only read-only. |
| Messages that take up to 0.8 s | In about one run of a hundred, a healthy member is evicted. | Not traced. [The other causes](a-full-network-was-taken-for-a-split.md) are gone. |

Two cases of a tester (a model) were run again on real nodes:

- **Commands of 1.5 s.** A frozen node was recovered after 68 s. Its silence took 26 s, which is the cap of 20 s and four round trips. The fence took 20 s, the slot lock 6 s and the replay 14 s. That is the first row.
- **Half of twelve nodes stand still, on a disk that stutters.** They are fenced in their first stall, of 1.5 s, and so they are on a sound disk. That is the early fence for which `--rejoin` asks, and no job failed.
  Without that option, or if the stalls grow from 0.2 s, nobody is fenced in stalls of 10 s.

**Tests.** `crates/cluster/tests/simulated/sweep.rs`.
