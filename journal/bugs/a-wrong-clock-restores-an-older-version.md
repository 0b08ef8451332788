# A wrong clock restores an older version

**Found by** a review. A name is removed on a node whose clock is ahead, made again, and removed on another. The restore gives the first version. The second stays in the trash, and is listed.

**Cause.** Versions are ordered by their removers' times of day.

**The first fix, since taken out.** A removal is dated by the middle of three clocks: its node's and those of two other members (`fs/src/trash/dating.rs`). Two nodes take the earlier, unless that lies before the volume was made. Clocks within 50 ms count as agreeing.
A tester (a model) showed that a slow clock then won while the third node was restarting. So a witness that has gone still counts (`a_slow_clock_stays_outvoted_while_the_third_node_is_away`).

| Not built | Why |
|---|---|
| The directory's version | It gives the true order. But a record has no room for it without a new format, and a removal through an owner does not know it. |
| The latest of all clocks | One wrong clock would misdate everybody's removals, and so mislead `--since`. |

**Cost.** A node's first kept removal asks two members, and so does one every 10 s while neither agrees with it. That waits up to 0.5 s for one that has just fallen silent. Of two nodes, the one that is behind dates the other's removals too.

**Why it went.** Nobody outvotes a node that is alone or gets no answer, nor two that err alike. A node that was alone and has left has shared only the disk with the next, and a disk has no clock. So that needs the directory's version.

## Refusing to choose

A restore now takes a version only if one bin has filed it after all the others. A record's key comes after every other in its bin, so that order needs no clock. Otherwise the name stays, and the message offers `--trust-clocks`.
An artist's saves come from one machine and so from one bin, and directories are merged anyway. So `rm -r` is still undone by one command, unless several nodes had replaced one file.

| Not built | Why |
|---|---|
| Refuse whenever a name has two versions | Every saved scene has. |
| Compare the removers' clocks at the restore | It says nothing of what they showed then. |
| Hide the remover's incarnation in a time's nanoseconds | A change of format without a flag, and each reboot would make a refusal. |

The vote had a second use, which the plan to delete it had missed: it kept a fast clock from dating a private removal after the opening of its directory. So a node that leaves now files its notes first.
And one that removes has another gather the latest time, in the background, which that remembers for two minutes (`fs/src/trash/latest.rs`). No removal waits for a witness any more.

## The removals of a dead node

Two holes stayed. A dead node's notes are filed by another, after that one's own later removals: if the dead one's clock was ahead, key and time were wrong alike. And a node that died alone had told nobody its time, so a later opening looked earlier.

With the feature `adopted-removals`, a record says that another node than its remover has filed it (`fs/src/trash/adopted.rs`). Such a version is never surely the latest, and is shown to strangers only if the way to it has never been opened.
A node first knew its own notes by file and time, and forgot each as it filed it. Two names of one file can go in the same instant, and the second then passed for adopted.

| Not built | Why |
|---|---|
| File them in the dead slot's bin | The slot's next tenant files there too. |
| Take a record that was filed long after its time for adopted | One fast clock pushes all later keys ahead, and a large `rm -r` files late too. |
| Date them earlier | No margin is a proof, and `--since` would miss them. |
| Have an opening wait for the recovery | It holds a directory's lock, which the adoption may need. |

**Tests.** The last four in `crates/fs/tests/fs/trash/keeping.rs`, and in `strangers.rs` beside it.
