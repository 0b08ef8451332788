# A repair on a full thin disk left a volume that nobody could mount

## How it showed

Found by an independent tester of the operator's tools. The storage behind a thin disk was full, one inode was damaged, and the volume mounted. `fsck --repair` set its mark and then exited with 8, every time.
No node could mount, so no file could be deleted to make room. Nothing was lost.

## Cause

A repair writes to places that a thin disk has not mapped: its scratch area in the first journal, new tree nodes, and copies of data. It learnt that there was no storage only when such a write failed, and any failure left the mark.

## Fix

Each round first writes what nothing refers to yet, and has the disk map the scratch area and every block that it will overwrite (`fsck/src/repair/storage.rs`). If that is refused, nothing in use has changed. The repair unmaps what it took,
clears its mark, and says to delete some files and run it again.

## Where the mark still stayed

It stayed if an earlier run had set it, or if a slot, a journal or the table of bad sectors had been mended first, and the closed journals had too little storage to give. It cannot simply be cleared:
such a volume may offer the blocks of a file as free. It also stayed on an array that needs storage to overwrite what a snapshot shares.

| Change | What it ends by itself |
|---|---|
| A rebuilt control sector, view or keepers' record no longer counts as a hazard. They hold nothing of the files. | The case of the slot. |
| The rehearsal rewrites every home, also one that has been written before. | The case of the snapshot: the refusal now comes before anything has changed. |
| A repair that may not stop also unmaps all blocks that no file has, and makes do with a scratch area of 16 KiB for 512. | The test's repair, with shared blocks and a lost directory, now ends with 32 KiB to spare, where it failed. |
| Failing that it writes only ledgers and bitmaps, in place and with no scratch area, and clears the mark. | All else but shared blocks. It needs storage only for a bitmap that was never written. |
| A salvage that is refused takes the closed journals, and is repeated. | A failure before the first round. |

Found on the way: taking the journals also unmapped the copies of their heads, which a mount on a full disk must write.

The first plan was a reserve that `mkfs` maps for repairs. It was not built: volumes that exist would have none, the layout has no place for it, and no fixed size covers a copy of shared data.

## What is left

Files that share blocks after such a loss must be separated before a node mounts: a write to one, or its deletion, would damage the other, or somebody's metadata. That takes a copy, and so storage that may not exist.
The alternative is to punch the shared blocks out of one file, and nothing says whose bytes they are. A volume that waits for storage is the lesser harm.

A salvage needs storage for the blocks that it saves, and has only that of the other journals. Such a volume could not be mounted before the repair either.

## Test

`crates/fsck/tests/damage/thin.rs`. Four of its tests have the storage run out at many points of a repair.

## Cost

Each round reads the bitmaps once more, writes 512 KiB more, and writes each changed block one more time.
