# A crash can leave a hole half punched

**Fixed for a hole that fits one transaction.** The rest is open.

## How it showed

`docs/semantics.md` listed it as a limit. The test kills a node in the middle of a punch, and finds the inner blocks gone and the edges as they were.

## Cause

A punch freed the whole blocks in one transaction or more, and then zeroed the edges in place.

## What was tried

The blocks at the edges are now copied, and one transaction maps the copies and frees the rest (`fs/src/data/punch.rs`).

A punch still takes the old steps if the pool has no blocks for the copies, or if the range has more extents than a transaction can free. `FALLOC_FL_ZERO_RANGE` sets its space aside afterwards, and moves the size last.
To close those, the inode would have to record the range, and every reader would have to finish it first. That changes the format. No byte outside the range is at risk.

## Test

`a_hole_is_punched_whole_or_not_at_all_in_a_crash`, in `crates/fs/tests/fs/punching.rs`, passes. The test after it is expected to fail.

## Cost

An edge that is not aligned to a block costs the file one more extent.
