# Finding a partition's true previous keepers

**The problem.** The first plan was that a successor seals any one of the three old keepers and copies its table, with
the view alone saying who those are. Working through it on paper showed that this forks. Nodes skip views, and the disk
keeps only the newest. Let A be the keepers in view 3. In view 4, B seals a1 and starts granting. In view 5, a node that
never saw view 4 takes A for its predecessor, seals a2, and gets a table without B's grants. Sealing a majority would
prevent it, but then two deaths out of three stall the partition until they are fenced. With 64 nodes and 1,024
partitions, two deaths hit the same partition 1.5 times on average, so that is the common case.

**Options.** Only the last was built; the figures for the others are arithmetic.

| | cost | why not |
|---|---|---|
| Keep the history of views, and walk back through it | none in the common case | The history is unbounded while a node flaps, and a newcomer has none. |
| Ask every member at each takeover | about 4,000 messages for a death among 64, 6,000 among 256, each on the critical path | One slow node delays every takeover, and three silent ones stop them all. |
| Work it out from when each member became active | none | Three nodes can join, keep and die between two views, leaving no trace. |
| **Record the keepers in one sector a partition** | one read and one compare-and-write for each partition that moves | |

The sector makes the argument three sentences long (docs/locks.md), and it follows the rule that whatever needs one
order is a compare-and-write. The disk is needed for a change of view anyway. In the simulator, 64 nodes mounting at once
made 3,716 takeovers and 91,000 messages, and 256 made 5,991 and 188,000; both had settled 100 ms after the last join.

**The longest wait** for an uncached lock, from `examples/measure` with 100,000 locks on each node. One run each, on 32
cores shared with other work (load average 115 to 130), so these are upper bounds. The deaths are threads that end and
close their sockets, and the figures include noticing them.

| | nothing happening | a join | a leave | two deaths |
|---|---|---|---|---|
| 8 nodes | 8 ms | 43 ms | 53 ms | 136 ms |
| 64 nodes | 19 ms | 58 ms | 84 ms | 126 ms |

**Wrong guesses.**

- That a new copy could replace the old one on a node that is in both sets of keepers. A slow takeover that will lose
  the compare-and-write would destroy the table that the winner's successor needs. Copies now lie side by side until the
  disk records a later one.
- That a rebuild which loses is harmless. It leaves holders refusing the winner's grants; see bugs.md.
- That the locks needed pings of their own. The cluster already suspects a peer that owes an acknowledgement, so they
  only added 150 ms, and were taken out.

**Do the checks bite?** Each of these was taken out of the code in turn, and 600 seeds of the campaign run.

| taken out | seeds that failed |
|---|---|
| the seal | 3 |
| the comparison when recording | 2 |
| withholding an expired node's exclusive locks | 44 |
| the ticket on a release | 159 |
| dropping the value at an exclusive grant | 273 |
| staying listed while pinned | 336 |
| the audit | 87 |
| refusing grants from before a rebuild | 0; the model and a test of its own catch it |

With everything in, seeds 0 to 99,999 passed: 5.6 million faults, 90 million guards checked. The largest model (three
nodes, two keepers, two failures and a return) holds in 44 million states, and four nodes with three keepers in 9 million.
