# One slow write stopped the refilling of a node's pool

## How it showed

In a simulated test, the write that takes a deleted inode home is held for 20 s. The node went on making files of 512 KiB until its pool was spent, and then waited for that write, on a volume that was all but empty. Nothing was lost.

## Cause

Freed metadata stays in quarantine until no write can land on it. The task that tends the pool and the one that serves its waiters both waited for that (`ease_quarantine`) before they looked in the groups.

A second cause lay behind that one. A search of the groups also served every call that came while it ran. A busy writer so kept one search going, a few blocks from each group, and the pool could not be refilled meanwhile. After the last group the search ended as if there were no space.

## Fix

The quarantine has a task of its own (`fs/src/space/tend.rs`). A waiter gets what the groups have first, and waits for the quarantine only if that is too little (`shortage.rs`). A search serves only those who were waiting when it began. When a block may be used again has not changed.

A call still waits for such a write if no group has room that is to be had at once, since it must not be refused while freed space is on its way. And no checkpoint ends before the write does, so in time a busy node's journal fills.

## Test

`a_slow_write_of_a_deleted_inode_keeps_no_other_file_from_getting_space` and the test after it, in `crates/fs/tests/fs/space.rs`.

## Cost

A node whose pool is spent trades with a group, where blocks that it had just freed might have done.
