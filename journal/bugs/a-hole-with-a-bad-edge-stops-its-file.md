# A hole whose edge could not be written stopped every change of its file

**Fixed, unless the sector goes bad during the punch.** Nothing is lost, and the file reads as it should.

## How it showed

In a simulated test, a hole is punched in a part of a sector that the disk refuses to write, and the volume's spares are bad too. The punch succeeded. A truncate of the file then failed with the disk's error, as would any write.

## Cause

Whoever would change a file's contents [first finishes its hole](crash-leaves-a-punch-half-done.md), and that zeroes the edges in place.

## Fix

Before a hole is recorded, the blocks at its edges are written with the bytes that they hold (`fs/src/data/punch.rs`). If the disk refuses, the call fails with `EIO` and the file is as it was.

A truncate to the start of an unfinished hole, or below, drops the record in its own transaction, and writes no edge.

If the hole cannot be finished, a write that touches no block up to its last goes on beside the record (`past_its_hole` in `data/write.rs`). So a log can still be appended to, unless it ends in such a block.

## What is left

The sector can go bad between those two writes: milliseconds, or until the recovery if the node dies. If no spare is left either, the file takes no other write, no `fallocate` and no truncate that keeps a part of the hole. Two ways out were weighed, and not built:

- **Copy the edge to another block.** That frees a block which is known to be bad and has no spare. As a single block it is the best fit for the next inode, and an inode that cannot be written stops its node and then the recovery.
- **Let all changes go on beside the record.** Every way to change a file would have to keep clear of the hole, and one that did not would have its bytes read as zeros. A second punch would still fail, since an inode has one record.

## Test

In `crates/fs/tests/fs/punching.rs`: `a_hole_whose_edge_cannot_be_written_is_refused_and_leaves_its_file_in_use` and `a_hole_that_cannot_be_finished_can_be_cut_off_and_hides_no_later_write`, and the test after that.

`a_file_can_be_written_anywhere_though_the_edge_of_its_hole_went_bad_during_the_punch`, in `open_bugs.rs`, is expected to fail.

## Cost

A punch or a zeroed range with an edge in a written block writes that block twice, and first waits for the file's last change to be committed.
