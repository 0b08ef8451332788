# A full volume: count first, and serve everybody at once

**Problem.** With 16 nodes starving, writes waited 9 to 14 s for space or `ENOSPC`, and 64 had never been tried. Three costs multiplied:

- Each round served one call. A verdict of *full* was shared, but while anything was being freed there was none, and the calls queued for a round each.
- Each round had every node return its whole pool, group by group, even a few blocks that would help nobody.
- Each starving call read every group's header, 4 MiB, and again every 25 ms while a node was dead.

## Options

*Judge by the totals that `statfs` adds up.* They do not change when blocks move between pools and groups, so one round would do. But they count what a
corrupt group offers, and a call would wait for that for ever. Not built.

*Pass blocks from pool to pool.* It would save a group's handoff, but needs a transaction over two journals. Not built.

*Count first, move only what helps, and decide for all waiters in one place.* Chosen (`space/call_in.rs`, `space/ration.rs`). A refusal moves no block.
One task a node searches for all its calls, and not at all while it is told that space is scarce.

| Longest wait | before | after |
|---|--:|--:|
| Simulated: 64 nodes, 244 writers, 1 ms a disk command, a trickle of frees, two nodes killed (`tests/fs/famine.rs`) | 7.4 s | 1.3 to 1.5 s |
| ... 16 nodes | over 2 s | 1.2 s |
| 256 writers on 32 real nodes, all refused (`a_whole_farm_that_starves_is_refused_in_good_time`) | | 0.3 s, in 13 rounds |
| `allmend torture --nodes 16 --rate 8000 --faults full --duration 30s --seed 5` | 4.6 s | 1.7 s |
| `allmend torture --nodes 64 --rate 8000 --faults full --duration 1s --seed 5 --size 1200M` | | 1.9 s, with a recovery of 1.6 s |

Most of what is left is the wait for the dead, whose space counts.

## What shaped it

- **A queue is the enemy.** If every round frees enough for one call, nobody is ever refused and the last waits for as many rounds as there are calls. So what is owed to
  older calls counts as taken. That could refuse a call while `statfs` still shows much free, so it counts only up to 0.5% of the volume.
- **A waiter holds no blocks.** Two that each held half of what they wanted would both be refused. The oldest is protected by the order of the rations instead.
- **Counting is not atomic,** and blocks that a node takes from a group between its report and the reading of the headers are missed. So nodes take only their ration while
  space is scarce, a round during which a member was unwell proves nothing, and a refusal takes two rounds.

**Still linear:** takers of one group's blocks have it in turn, so one large deletion is shared among 64 nodes in 64 handoffs.
