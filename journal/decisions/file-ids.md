# File ids that are never reused, and locks held by birth

**Problem.** A create must send no lock message. And ids outlive files: the kernel of another node may present one long after
the inode's block has been reused.

## Options

*Grant fresh inodes' locks by the range, ahead of need.* Keepers must then look every key up in a table of ranges too, split
ranges as files leave, and move them with partitions, although keys are spread by hash. A reused block would also have to be
cleared of other nodes' locks first.

*Put the creator in the id.* An id is block, creating incarnation and serial number, so no key is ever used twice, and a key
that no keeper has heard of is by convention held by the node in its name. No message, no range, nothing to move. Chosen.

The price: the first request for a file asks its creator even if that node dropped it long ago, and while a creator is dead
and not yet replayed, its files that nobody holds are withheld with it. That is about 0.7 s, and they are files that it touched.

## Stale ids

Locking a stale id succeeds, and the block may then hold anything. Its header names its owner, so a reused block is
recognised. The dangerous case is a freed block that still looks alive, so a deleted inode is overwritten by a tombstone,
unless it never reached its home, which is the usual fate of a scratch file.

That makes "corrupt" and "deleted" look alike. Only a name tells them apart: a lookup that finds the same unreadable id twice
reports the block, and gives `EIO`.
