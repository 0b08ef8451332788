# A wrong clock restores an older version

**Found by** a review. A name is removed on a node whose clock is ahead, made again, and removed on another. The restore gives the first version. The second stays in the trash, and is listed.

**Cause.** Versions are ordered by their removers' times of day.

**Fix.** A removal is dated by the middle of three clocks: its node's and those of two other members (`fs/src/trash/dating.rs`). Two nodes take the earlier, unless that lies before the volume was made. Clocks within 50 ms count as agreeing.
A tester (a model) showed that a slow clock then won while the third node was restarting. So a witness that has gone still counts (`a_slow_clock_stays_outvoted_while_the_third_node_is_away`).

| Not built | Why |
|---|---|
| The directory's version | It gives the true order. But a record has no room for it without a new format, and a removal through an owner does not know it. |
| The latest of all clocks | One wrong clock would misdate everybody's removals, and so mislead `--since`. |

**Cost.** A node's first kept removal asks two members, and so does one every 10 s while neither agrees with it. That waits up to 0.5 s for one that has just fallen silent. Of two nodes, the one that is behind dates the other's removals too.

**What is left.** Nobody outvotes a node that is alone or gets no answer, nor two that err alike. A node that was alone and has left has shared only the disk with the next, and a disk has no clock. So that needs the directory's version.

**Tests.** `the_latest_version_comes_back_whatever_the_clocks_show`, and `so_it_does_if_each_remover_was_alone`, which is expected to fail.
