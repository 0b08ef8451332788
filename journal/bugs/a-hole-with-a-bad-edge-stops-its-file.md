# A hole whose edge could not be written stopped every change of its file

**Fixed, unless the sector becomes unreadable during the punch.**

## How it showed

In a simulated test, a hole is punched in a part of a sector that the disk refuses to write, and the volume's spares are bad too. The punch succeeded. A truncate of the file then failed with the disk's error, as would any write.

## Cause

Whoever would change a file's contents [first finishes its hole](crash-leaves-a-punch-half-done.md), and that zeroes the edges in place.

## Fix

Before a hole is recorded, the blocks at its edges are written with the bytes that they hold (`fs/src/data/punch.rs`). If the disk refuses, the call fails with `EIO` and the file is as it was.

A truncate to the start of an unfinished hole, or below, drops the record in its own transaction, and writes no edge.

If the hole cannot be finished, a write that touches no block up to its last goes on beside the record (`past_its_hole` in `data/write.rs`). So a log can still be appended to, unless it ends in such a block.

## A sector that goes bad during the punch

The sector can go bad between those two writes: milliseconds, or until the recovery if the node dies. If no spare was left either, the file took no other write, no `fallocate` and no truncate that keeps a part of the hole.

| Option | Verdict |
|---|---|
| Copy the edge to another block, and free the old one | As a single block it is the best fit for the next inode, and an inode that cannot be written stops its node and then the recovery. |
| Let all changes go on beside the record | Every way to change a file would have to keep clear of the hole. A second punch would still fail, since an inode has one record. |
| Copy, and leak the old block | No change of format, but `fsck` reports the leak, and its repair frees the block. |
| Copy, and list the old block in the table of bad sectors | A full table is one of the two ways to have no spare. And it is not journalled, so a crash could come between the two steps. |
| Copy, and list it in a hidden attribute of the root | That takes the root's lock while a file's is held. |
| **Copy, and list it in the node's ledger** | Built (`fs/src/data/relocate.rs`). The ledger is in the transaction already, and needs no further lock. |

The block is *retired*: it stays taken in its bitmap and is in no pool, so no allocator has to consult a list. Only `fsck` reads the cell, and a repair that makes the ledgers anew keeps it. The cell is not counted among the
ledger's entries, so nobody tries to adopt it. An earlier release would take it for damage, hence the feature `retired-blocks`. A copy that meets another bad block retires that too, and tries again.

Finishing a hole used to need no space. The copy needs a block, so a call finishes a hole with its own reservation, and waits for space as any write does. The sweep must not wait for space, so it tries again later.

## What is left

- A sector that can no longer be *read* cannot be copied. Zeros in its place would be a wrong answer for the bytes beside the hole, and if the record were dropped, the punched bytes would come back should the sector recover.
  That takes a mapping that says "lost", which the format lacks. This is from reading the code.
- Without the feature, without a free block, or once a slot has retired a 64th of its ledger's cells (180 at least), the file still takes only writes past the hole.
- Only a hole's edge is retired. Any other bad block without a spare goes to the pool when its file is deleted.

## Test

In `crates/fs/tests/fs/punching.rs`: `a_hole_whose_edge_cannot_be_written_is_refused_and_leaves_its_file_in_use` and `a_hole_that_cannot_be_finished_can_be_cut_off_and_hides_no_later_write`, and the test after that.

`retired_blocks.rs` has both edges go bad, kills the node at each move, gives the copy a bad block, and repairs the volume afterwards.

## Cost

A punch or a zeroed range with an edge in a written block writes that block twice, and first waits for the file's last change to be committed.
