# How fsck walks

**The problem.** Ten million files in a minute and 2 GB, on a volume of up to a petabyte that has no table of inodes.
Each inode has a block to itself, so that is 40 GB to read: 680 MB/s, or 170,000 blocks a second.

**Reading.** One read for each inode would need more commands a second than one session gives with room to spare. So the
walk goes in waves: all inodes that are known and unread are sorted by address and read in runs of up to 64 blocks, 64
runs at once, and the directories among them make the next wave. A depth-first walk was not tried: it knows only one
directory's inodes at a time, and those of a shared directory lie in as many groups as it had writers.

**Who owns a block.** A bit for each block is 6 GB at 200 TB, and still 6 GB if made lazily once the volume is full. It
also cannot say who the other owner is. A sorted list of extents takes 20 bytes for each, and names both.

**Lost inodes.** With no table, an inode without a name is just a block that has left its group and that nothing
claims. Those blocks are read, and only those. This works because a deleted inode is overwritten before it is freed. A
sound volume has no such blocks, and pays nothing.

**Loops.** Taking the first name by which a directory is reached would let a stray name near the root move it. Instead
all names of directories go through a union-find, those that agree with the directory's own parent first. Second names,
loops and lost trees all fall out of that one pass, whatever the order of the walk.

**Measured** with `crates/fsck/examples/fill.rs`, on a 200 TB volume, the stand-in disk on tmpfs, 32 cores shared with
other work:

| files | load average | wall | fsck's CPU | peak memory |
|---|---|---|---|---|
| 10,010,004 of 100 bytes | 25 | 29.7 s | 22.0 s | 1,104 MB |
| the same again | 19 | 37.1 s | 26.6 s | 1,106 MB |
| 1,001,004 of 100 bytes | 99 | 6.7 s | 2.6 s | 127 MB |
| 1,001,004 of 8,000 bytes | 15 | 2.8 s | 1.9 s | 169 MB |

Ten million files with an extent each were not run, for want of memory to hold the disk; in proportion they take 1.7 GB.
An empty petabyte costs under 32 MB of reads, which a test holds it to.

**A billion files,** on paper: 4 TB to read, about an hour, and 110 GB. The memory is the limit. All of it is lists that
are only appended to and sorted, apart from the map from ids to files, so the way on is to sort them on local disk.
