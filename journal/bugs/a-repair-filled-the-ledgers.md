# A repair filled the ledgers, and the first create hung

**Fixed.** A tester (a model) found it at `13624fb9`.

## How it showed

The inode of a bin was damaged, with 28,000 files in the trash and two slots. The repair said that all was mended, and `fsck` that the volume was clean. On every node the first create hung, also after a second repair.

## Cause

The files of a lost bin are orphans, and the repair listed as many as the ledgers had cells. A node makes room before it starts a call if over 13/16 of its cells are filled, and the sweep that would empty them waited for that room too.
With still more files the repair could not end at all, since it dropped the rest of the list and found them unlisted in every round.

## Fix

A repair fills the ledgers to half at most (`repair/orphans.rs`). Orphans that need a node's care come first: those with notes, records, a trim or a hole under way. Of the plain ones, it overwrites the inodes of all that do not fit, and the next round frees their blocks as leaks.

To clear their bits in the same round would have saved that round. But bitmaps are written before inodes, so an interruption would have left live inodes in free blocks, for an old handle or a later search to find.

## Cost

The leaked blocks are read in search of inodes, so such a repair reads the data of the files that it deletes. A default volume lists about 30 million files before that begins.

## Test

`afterwards::a_repair_lists_no_more_orphans_than_a_node_can_work_with`, in `crates/fsck/tests/damage/`.
