# The table of bad sectors and its copies share a block

**Open.** Found by a tester (a model), with two more bugs around spares. No fix has been tried.

| How it showed | Cause | A route |
|---|---|---|
| With the default of 256 slots, one unreadable block took the table and both copies, and a repair with `--lost-sectors` gave old bytes. One stray write there stopped the survivors, though no spare was in use. | 1,024 partitions fill the keepers' area, so the copies follow the table itself. | A place of their own, which takes a new feature flag. |
| `scrub` and a repair called an outdated first copy sound. Once the table and the second copy were lost too, a node read old bytes. | A change that the first copy cannot take goes only to the second, and a second copy that was overwritten counts as empty. | Have the repair write all three alike. |
| 6 s of dropped writes to one journal used all 2,048 spares for good, and the node stopped. | Since commits are read back, each that is not there after three tries takes spares. Before that, the node would have confirmed them. | Pause between the tries, and give back a spare whose sector works again. |

## Test

`one_block_does_not_hold_the_table_and_its_copy`, in `crates/fs/tests/fs/table_copy.rs`, is expected to fail. The others have none.
