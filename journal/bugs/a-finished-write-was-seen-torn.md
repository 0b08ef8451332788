# A write that succeeded was seen torn

Found by a tester (a model), with eight jobs that overwrote 1 MiB while their node was killed. A reader on another node found a mix of two values, and the write then returned in full. With receipts it still showed, at the ninth kill.

A second tester (a model) had two nodes overwrite disjoint tiles of one file. 5 of 180 writes that met a fault said `EIO`, though nobody else had touched their bytes.

## Cause

An overwrite changed its blocks in place, so it could show before its commit, and in part. The file's lock is free after the replay, long before the successor repeats the write.
For the same reason a missing receipt did not prove that nothing had happened. The successor went by the file's version and bytes, and any other writer spoilt that.

## Fix

[Such an overwrite gets new blocks](../decisions/overwrites-out-of-place.md), which has the other options and the cost. That holds on a thin disk and on a full volume too, and so the tester's tiles said no `EIO` in 40 cuts.

## Tests

- `nobody_sees_a_part_of_an_overwrite_that_a_successor_finishes` and `an_overwrite_whose_commit_has_not_landed_comes_after_another_nodes`, in `crates/fs/tests/fs/receipts.rs`. `nor_on_a_full_volume` and the two after it have the margin and a thin disk. The first now has its node keep a margin, as a mount with `--rejoin` does.
- `an_overwrite` and its neighbours in `tools/sim/tests/every_step.rs`. They catch the planted bug `overwrite-shows-early`.
- `an_overwrite_shows_only_with_its_commit`, in `tests/rejoining/begun.rs`.

Three older tests were about an overwrite that has shown. They assert what they did, on a full volume or with the failpoint `fs.write.move`.

## Wrong guesses

The tester's script still found a mix after the fix. It reads through a plain read-only descriptor, which now uses the page cache and [may mix](../../docs/semantics.md) with no fault.
With `O_DIRECT` it found one at the ninth kill before the fix, and none after.

The first test killed a node ever later in an overwrite of 1 MiB, and passed even in place: the simulated disk took that as one command, whole. A write across a written block and one that is only set aside tears every time.

## What is left

- **Without [a margin](../decisions/overwrites-out-of-place.md#full-volumes), a write on a full volume goes in place,** with both faults. A node has none if it has been mounted on a full volume, or has come back to one after over 2 s, or once its files' trees have used it up. On a volume of under 1 GiB for each node it is less than 2 MiB.
- So it does while a thin disk has no storage left.
- A write over dozens of extents takes several transactions. If the journal has no room for them in one commit, and the node dies between two, the first part shows.
