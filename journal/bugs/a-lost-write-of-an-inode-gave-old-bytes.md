# A lost write of an inode gave a small file's old bytes

Found by a tester (a model): the array lost one write of a synced file of 3,000 bytes. Every node then read the old bytes, and `scrub` and `fsck --data` passed.

**Cause.** Such a file lies in its inode. A tree node's version is in its parent, but an inode's is nowhere, so the older block is as sound as the newer. The same goes for a larger file's
appends, a directory's names, bitmaps and ledgers.

| Option | Verdict |
|---|---|
| The version in the directory's entry | Every write would need the directory's lock, and a file does not know its names. Not built. |
| A second copy of each inode, or a table of versions | A new layout, and the table's blocks would be shared between locks. Not built. |
| **Read each block back before the journal lets go of it** | Chosen. It needs no feature flag, and it mends where the others only notice. |

**Fix.** Checkpoints, releases and replays use `write_and_verify`. A sector counts as lost if none of 16 reads gives what was written. It is written three times, and then goes to a spare.
Without a spare the write fails, so the journal keeps the block.

**Cost:** one more read for each write home, and so one more round trip to the disk when a changed file's lock goes to another writer. Not measured.

**Left:** an array that serves the write from its cache and drops it later. No fix is possible in this format. An overwrite of a small file changes its inode and no other block. Once the journal has let go of it,
the volume with the older inode is one that a sound array could have left, so no reader can refuse it. That takes a second record of each inode's version, which an array that drops its cache may lose along with the first.

Commits [are read back too](a-lost-commit-passed-for-one-never-sent.md).

**Test:** `a_small_file_whose_inode_the_disk_does_not_keep_has_its_new_bytes`.
