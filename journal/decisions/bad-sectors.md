# Sectors that cannot be written

**Problem.** Nothing remembered a bad sector. Under file data it lost every write that met it, and a new block went back to the pool to fail the next file. Under an inode it stopped the
node, then failed the replay, and so withheld all that node's locks until somebody mended the disk. In a journal's ring it stopped every node that took the slot. `fs/tests/fs/bad_sectors.rs`
showed all three. The options were weighed on paper; only the last was built.

- *Retire the block, and write the data elsewhere.* The usual answer, and our first plan. It needs a list in the ledger, in the bitmaps and in `fsck`'s accounts, and space that an overwrite has not
  reserved. And it cures only file data: a file's id is the address of its inode, and a ring has no elsewhere.
- *Ask the disk, with REASSIGN BLOCKS.* Twenty lines, but it rests on a command that an array need not have. One that could replace the sector would have done so unasked.
- *Consult a table only after a failed read.* It needs no coherence. But a sector that cannot be written may still read, with old contents and a right checksum.
- *Replace sectors below the file system, through a table on the disk.* Chosen. One type covers data, metadata and journals, and nothing above it knows.

**The hard part is that every node must have the new table before it has the lock.** A broadcast would need a successor for a writer that dies halfway. The view already has the property: no message
overtakes it, and every death ends in a change of it. So the writer changes the view after the table, and everyone reads the table again after any change of view. That costs each node one sector a
view, and each read and write two comparisons.

The table counts in sectors, not blocks, so that a commit of one sector needs no read before its write.

**Wrong guess.** We took a refused write to leave the old contents. The stand-in disk lets part of it land, as a real one may, and after all the retries often the whole. A test that only read the data
back could therefore pass with no table at all. The tests now fail the reads too.

**Checked** in the simulation, which now lets sectors go bad under inodes, data and journals while nodes die: 2,500 seeds from 72000000, with that in every storm, replaced 7,062 runs of sectors and none failed.
With the change of view taken out, seed 72000238 fails.

**Not covered:** the superblock, the view, and the control, heartbeat and keepers' sectors, which are read before any table or changed by compare-and-write.
