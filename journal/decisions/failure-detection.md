# Telling the dead from the slow

**Problem.** Suspect a silent node within half a second and fence it within five, at a cost for each node that does not grow
with the cluster; and never fence a node because the disk, the watcher or the whole machine was slow.

**Signs of life go over the network; verdicts come from the disk.** Polling neighbours' heartbeat sectors alone would need no
messages, but its error is two periods rather than one, and it cannot see a partition. Trusting the network alone lets one
cut-off node take the lock tables away from the whole farm. So a suspicion needs both, except after a refused connection.

**Finding many deaths.** 32 neighbours of 64 idle nodes lose power, in the simulator, three seeds each:

| ring | a new guardian reads all heartbeats | all suspected after |
|---|---|---|
| in slot order | no | 4.7 to 4.8 s |
| in slot order | yes | 0.49 to 0.54 s |
| hashed | no | 0.27 to 0.33 s |
| hashed | yes | 0.28 to 0.33 s |

Both stay. Hashing alone is enough for a rack, but the first mount after a total crash has only dead neighbours.

**Silence is counted on a clock that runs only while one's own heartbeats succeed,** and stands for 1 to 3 s after an outage.
One rule then covers a stalled disk, a restarted one, and a watcher that was paused or starved. A wrong guess: we believed
that the tests of a stalled and a restarted disk proved this clock. With the ordinary clock put in its place, they passed 120
seeds of 120, because everyone reconnects within 100 ms and nobody was under suspicion beforehand. Two tests were added for
just those cases, and each fails 40 seeds of 40 without it.

**Real processes** (`examples/members.rs`; no file system, so nothing to replay; one run each on a machine that was busy with
other work):

| nodes | idle, of a core | victims | killed: suspected by all, gone | stopped: suspected by all, gone |
|---|---|---|---|---|
| 64 | 0.48% | 2 | 6 ms, 0.71 s | 236 ms, 3.15 s |
| 256 | 0.35% | 32 | 237 ms, 1.01 s | 446 ms, 3.40 s |
| 512 | 0.32% | 32 | 117 ms, 0.86 s | 409 ms, 3.30 s |

16 members calling each other flat out for 10 minutes, on two cores shared with the disk and four busy loops: nobody was
fenced, and there were 2 wrong suspicions, both cleared.

**The lease is a constant, not a flag.** Nodes that disagreed on it could serve stale data, and nothing would notice.

**Partitions get one judge.** If each side worked out the verdict for itself, from reports read at different moments, both could
fence part of the other. A split of 4 and 3 ends after 3.4 to 3.5 s in the simulator, and one of 33 and 31 after 4.0 s.

**The time allowed to reconnect was too generous.** Every new session stopped the clock for a second at least, so a guardian whose connection broke three times
a second, for 5 ms each, took 38 s to count 3. The allowance is now at most four times what its own heartbeat was late by.

**One missing answer cost the winning side a node,** in 2 of the 55 partitions of an hour on 64 nodes. Why it was missing is not known, and the logs name
no such link. Waiting three times as long for any split that is not clean would hold everyone up for 8 s. Instead the verdict spares whoever reaches most of the
winners, and leaves a real cut to the next survey. Only that was built, and no run long enough to show its worth has followed.
(The cause was found later, and was another: see the one-way split of 32 from 32 in [bugs](../bugs/README.md).)
