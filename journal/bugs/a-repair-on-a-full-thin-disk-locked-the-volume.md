# A repair on a full thin disk left a volume that nobody could mount

## How it showed

Found by an independent tester of the operator's tools. The storage behind a thin disk was full, one inode was damaged, and the volume mounted. `fsck --repair` set its mark and then exited with 8, every time.
No node could mount, so no file could be deleted to make room. Nothing was lost.

## Cause

A repair writes to places that a thin disk has not mapped: its scratch area in the first journal, new tree nodes, and copies of data. It learnt that there was no storage only when such a write failed, and any failure left the mark.

## Fix

Each round first writes what nothing refers to yet, and has the disk map the scratch area and every block that it will overwrite (`fsck/src/repair/storage.rs`). If that is refused, nothing in use has changed. The repair unmaps what it took,
clears its mark, and says to delete some files and run it again.

## What is left

The mark stays if an earlier run had set it, or if a slot, a journal or the table of bad sectors had to be mended first, and no round has ended since. No mount can make room then, so the repair unmaps the closed journals and tries once more.
If that is not enough, only more storage helps. The same holds on an array that refuses to overwrite what it has mapped, as one with snapshots may.
The mark cannot simply be cleared: until a round has ended, such a volume may offer the blocks of a file as free.

## Test

`crates/fsck/tests/damage/thin.rs`. One of its tests has the storage run out at many points of a repair. `a_repair_that_had_to_mend_a_slot_…` is expected to fail.

## Cost

Each round reads the bitmaps once more, and writes 512 KiB more.
