# The table of bad sectors and its copies share a block

**All three are fixed.** Found by a tester (a model).

| How it showed | Cause | A route |
|---|---|---|
| With the default of 256 slots, one unreadable block took the table and both copies, and a repair with `--lost-sectors` gave old bytes. One stray write there stopped the survivors, though no spare was in use. | 1,024 partitions fill the keepers' area, so the copies follow the table itself. | A place of their own, which takes a new feature flag. |
| `scrub` and a repair called an outdated first copy sound. Once the table and the second copy were lost too, a node read old bytes. | A change that the first copy cannot take goes only to the second, and a second copy that was overwritten counts as empty. | Have the repair write all three alike. |
| 6 s of dropped writes to one journal used all 2,048 spares for good, and the node stopped. | Since commits are read back, each that is not there after three tries takes spares. Before that, the node would have confirmed them. | Pause between the tries, and give back a spare whose sector works again. |

## Fix

**The feature `separate-copies`** puts the copies in the last two blocks of the spares, a mebibyte from the table. That costs 16 of 2,048 spares. It can be turned on in use: while it is only announced, nodes keep both pairs of places.

| Other places | Why not |
|---|---|
| Fewer partitions, or two more blocks | Only new volumes could have that. |
| The unused end of the heartbeats' table | A large volume has none. |
| The stand-ins of moved sectors | Those change only while everybody is fenced, and there are 15. |

**An outdated copy misleads nobody** now that a blank second copy counts as damage, and not as empty. `mkfs` and `features enable` write both. Each change goes to both too.
To have `scrub` report a copy that is behind was not built: one is for a moment in each change, and after a crash until the replay.

A replay goes by the features that it found at its start. One that spans the whole of `features enable` and takes a spare leaves the new places behind until the next change or recovery.

The first draft failed `a_journal_is_kept_until_the_disk_takes_all_its_blocks`. That spoils all spares, and `spare_area` still counted the copies' blocks among them, so the repair also began to move the copies.

**A lost write is made again for a while before it costs spares** (`cluster/src/sectors/remap.rs`): for 25 ms a sector, and twice as long for each loss that has cost that node spares within ten minutes of the last. The most is 10 s.
So a single bad block delays its write by 0.2 s, and a spell of losses stalls the node's commits as a slow disk would. A journal that loses all writes for good still stops its node, after minutes.
No spare is given back: every reader goes by the later of two tables, which rests on the table only growing.

## Tests

`a_journal_whose_writes_are_lost_for_seconds_stops_no_node_and_leaves_most_spares`, in `crates/fs/tests/fs/sums.rs`, and the last three in `crates/fs/tests/fs/table_copy.rs`. In `tests/formats`, a volume of `e0fb3075` gets the feature with a spare in use, and then loses the table and both old copies.
