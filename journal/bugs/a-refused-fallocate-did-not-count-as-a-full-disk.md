# A refused `fallocate` of a small file did not count as finding the disk full

## How it showed

Found by an independent tester, in reading. On a full thin disk, `fallocate` of a file whose bytes lie in its inode said `ENOSPC`. But its node went on taking new work, and the refused write could stay in the disk's cache, where it keeps flushes from ending.

## Cause

Those bytes were moved to a block by a plain write to the disk, which passed by all that other writes of data do on a thin disk.

## Fix

`move_out_of_line` sends nothing while the disk is known to be full. Otherwise it writes by `write_new`, which notes a refusal and unmaps its place.

## Test

`a_refusal_to_set_space_aside_for_a_small_file_leaves_a_disk_that_can_flush`, in `fs/tests/fs/thin_and_full.rs`.

## Cost

None.
