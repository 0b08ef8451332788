# A write that succeeded was seen torn

Found by a tester (a model), with eight jobs that overwrote 1 MiB while their node was killed. A reader on another node found a mix of two values, and the write then returned in full. It still showed with receipts, in 19 s.

A second tester (a model) had two nodes overwrite disjoint tiles of one file. 5 of 180 writes that met a fault said `EIO`, though nobody else had touched their bytes.

## Cause

An overwrite changed its blocks in place, so it could show before its commit, and in part. The file's lock is free after the replay, long before the successor repeats the write.
For the same reason a missing receipt did not prove that nothing had happened. The successor went by the file's version and bytes, and any other writer spoilt that.

## Fix

[Such an overwrite gets new blocks](../decisions/overwrites-out-of-place.md), which has the other options and the cost.

## Tests

- `nobody_sees_a_part_of_an_overwrite_that_a_successor_finishes` and `an_overwrite_whose_commit_has_not_landed_comes_after_another_nodes`, in `crates/fs/tests/fs/receipts.rs`. The first fails on a full volume, where the write still goes in place.
- `an_overwrite` and its neighbours in `tools/sim/tests/every_step.rs`. They catch the planted bug `overwrite-shows-early`.
- `an_overwrite_shows_only_with_its_commit`, in `tests/rejoining/begun.rs`.

Three older tests were about an overwrite that has shown. They assert what they did, on a full volume or with the failpoint `fs.write.move`.

## A wrong guess

The first test killed a node ever later in an overwrite of 1 MiB, and passed even in place: the simulated disk took that as one command, whole. A write across a written block and one that is only set aside tears every time.

## What is left

- On a full volume or thin disk the write goes in place, with both faults. `nor_on_a_full_volume` is expected to fail. Only a reserve that `ENOSPC` never reaches could end that.
- A write over dozens of extents takes several transactions. If the journal has no room for them in one commit, and the node dies between two, the first part shows.
