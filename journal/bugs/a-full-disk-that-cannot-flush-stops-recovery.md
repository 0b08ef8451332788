# A full thin disk that cannot flush stops recovery

**Mostly fixed.** Nothing is lost.

## How it showed

Ten nodes filled a thin disk that had a volatile cache, and then left. In about half of the seeds a leave failed or never ended.

## Cause

The test disk takes a write into its cache before it finds storage for it. The write fails, but its sectors stay, and every later flush fails for want of room.
A recovery must flush, or the dead node's last writes could be read and then lost.

## What was tried

A node whose write is refused now unmaps its place at once, which takes it out of the cache. A flush that finds the disk full is repeated for 3 s, and meanwhile the nodes give up their reserves, down to what deletions need.

What is left is a node that dies between a refusal and its UNMAP, with more in the cache than the survivors can spare, or with no survivor. Its own reserve would often do. But only its journal says where that lies,
and nobody may act on the journal before a flush. To go on without one would let a node read the dead one's last overwrite, which the disk could then lose.

A replay can do so safely if it first writes the journal's head back as it has read it. That was built, and undone: the failing test still failed, and so did a new one with no survivor. A mount flushes when it reads
the view, long before any replay, and may not touch a journal whose node it has not fenced.

## Test

In `crates/fs/tests/fs/thin_and_full.rs`, `ten_nodes_fill_a_disk_that_has_a_volatile_cache_and_leave` and `a_node_is_recovered_though_the_full_disk_has_cached_what_it_has_no_room_for` pass.
`a_node_is_recovered_though_the_full_disk_has_cached_more_than_the_survivors_reserves` is expected to fail.

## Cost

A refused write costs an UNMAP. A flush that cannot succeed fails after 3 s, and not at once.

## Since then

`mkfs` [refuses](../decisions/proving-a-fence.md#the-trial) a thin disk that says its write cache is volatile. Volumes that exist still mount, so all of the above stays.
