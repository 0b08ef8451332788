# An interrupted growth hid the only copy of the superblock

**Fixed.**

## How it showed

An independent tester killed a growing node before it had written a superblock, and then damaged sector 0. `fsck --old-size` refused the only copy, so the whole volume was out of reach.

## Cause

Any sealed header or ledger past those that the copy knows was taken as proof of a growth. A growth writes them, blank, before either superblock.

## Fix

The old copy is accepted if the disk's end has no later one, and nothing that was added has been used: the further headers and ledgers are blank, no node has had a further slot,
and no journal holds a change to a further group. Blank homes alone prove nothing, since a dead node's changes may be only in its journal. All this is checked again once the nodes are shut out.
Whatever of it is damaged or unreadable counts as used, so a third fault can still have the copy refused.

## Test

In `crates/fs/tests/fs/growth.rs`, `the_superblock_is_mended_from_the_disks_old_end_after_a_growth_that_wrote_no_copy`. `the_old_copy_of_the_superblock_is_refused_once_anything_new_has_been_used` guards the other side.
