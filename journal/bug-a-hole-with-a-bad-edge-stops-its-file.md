# A hole whose edge cannot be written stops every change of its file

**Open.** Nothing is lost, and the file reads as it should.

## How it showed

In a simulated test, a hole is punched in a part of a sector that the disk refuses to write, and the volume's spares are bad too. The punch succeeds. A truncate of the file then fails with the disk's error, as would any write.

## Cause

Whoever would change a file's contents [first finishes its hole](bug-crash-leaves-a-punch-half-done.md), and that zeroes the edges in place.

## What was tried

Nothing yet. To drop the record would bring the punched bytes back. The edge could be copied to another block, where there is one to be had.

## Test

`a_file_can_be_truncated_though_the_edge_of_its_hole_cannot_be_written`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
