# A crash took back space that had been set aside

## How it showed

Found by an independent tester of space and recovery. A sparse file had 256 MiB set aside past its end by `FALLOC_FL_KEEP_SIZE`, and synced. A job filled holes below the size, and its node was killed.
After 3 of 12 kills nothing was set aside any more. No bytes were lost.

## Cause

A write-back of several transactions marks its file as trimming until the last. Whoever found that mark freed everything past the size, which is right only for a truncate.

## Fix

If the file has blocks past its size when such a write-back begins, it also gets the flag `KeepsSpace`. What is written there is then made unwritten again, and not freed (`Edit::finish_trimming`).

To cut a written extent that reaches across the size takes room. So the piece that could make one is mapped last, along with the new size (`write_out` in `data/write_back.rs`).

The first fix moved that piece's whole run, since the tree's splits had been reserved by the run. But a run can lie in so many extents that a transaction ends within it. Only a forged inode had shown that, until 250 blocks were written over
space that was set aside at every second block. Now only the piece moves, and the write that reaches the old end reserves one more split: two to six blocks, until its write-back.

A file that an earlier release left with such an extent must still be cut. If its leaf has no room and the node has no block at hand, the part past the size is freed, so that the file stays writable.
To fill it with zeros would not do, since no written block may lie past the size. To wait for a block would stop every write to the file while the volume is full.

## Test

`a_crash_while_holes_are_filled_leaves_the_space_set_aside_past_the_size` and the two tests after it, which also require that nothing is cut, in `crates/fs/tests/fs/set_aside.rs`. The last test there forges what an earlier release could leave.

## Cost

An inode has a new flag. An earlier release ignores it, and frees the space as before. The new blocks of an extension that is undone stay with such a file, as space set aside, until it is truncated.
