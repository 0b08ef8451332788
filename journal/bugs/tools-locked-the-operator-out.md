# One damaged block, or a killed `check-disk`, locked the operator out

Found by a tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `ALLMEND_VOLUME` set, `fsck --repair` could not restore the superblock. | The ID was checked in the first block, before `fsck` began. | `fsck` checks it against the superblock that it finds, before it writes. | `a_repair_restores_the_superblock_of_the_volume_that_is_named_and_of_no_other` |
| A `check-disk` that was killed with the table of registrations full kept out every mount and tool. | Room was taken only from keys that have slots. | The trials' keys are marked. Whoever finds no room takes theirs, and the next trials remove them all. | `trials_that_are_killed_with_the_table_full_keep_nobody_out_and_the_next_clear_up` |
| A bad ledger page kept one machine from ever mounting. | A node always went back to the slot with its name. | It looks at a slot's ledger first, and takes a doubtful one last. | `a_machine_whose_last_slot_has_a_damaged_ledger_mounts_in_another` |

The first idea for the keys was to take any that has no slot and no heartbeat. A blank disk has no heartbeats to go by, and one such key is the sentinel. The mark needs no wait either.
One key in a million of an earlier release has the mark by chance. Its node would lose a registration to a newcomer only if the table is full.

**Cost:** two more reads in a mount.
