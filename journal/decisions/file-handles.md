# File handles that mean the same on every node

**Problem.** Node ids were counted, so a handle was good only while the kernel kept its inode ([the bug](../bugs/file-handles-do-not-last.md)). No NFS server could work.

FUSE leaves little room. A handle is a node id of 64 bits and a generation of 32. A kernel that lacks the inode sends only the node id, and `name_to_handle_at` sends nothing at all.
So every inode must be ready, on every mount. A file id has 128 bits, all needed for its lock, and the kernel gets [one inode for each name](kernel-races.md).

## Finding the file

| Option | |
|---|---|
| A table on the disk | A write and a lock for every inode that any kernel is shown. |
| Squeeze the file id into 64 bits | The block takes 40. The rest cannot hold slot, incarnation and serial without reusing ids, on which locks held by birth rest. |
| The block alone | A young inode is only in its creator's journal. Each stale handle would ask every node, and wait for any silent one. |
| **Block, creator's slot, and a tag of 13 bits** | Chosen. One read, and one question if that finds no live file. The keyed generation does all the checking. |

The floor for a first use is a read of the disk and a lock. For a further use it is one `LOOKUP` and one `FORGET`, since the kernel keeps no dentry without a parent.
A table of the ids that were lately resolved takes the read out of that. On two cores of a busy machine, with a debug build, `open_by_handle_at` took:

| | first | again |
|---|--:|--:|
| file | 429 us | 35 us |
| directory, four deep | 4,045 us | 5 us |

A mount that sees no handle pays one SipHash of 40 bytes for each new inode. That was not timed under `farm`, whose operations cost 432 us each.

## Ids now come back

Much rested on "node ids are never reused". A notification that raises a size, sent late for a forgotten inode, would now hit its successor. Instead of auditing each sender for ever,
one rule: an id is free only when the kernel has forgotten it *and* no task holds its `Inode`. The tag's lowest bit is the file's kind, so a note about a directory never meets a file.
The simulator runs with these ids (3,000 seeds, none failed), but its kernel never asks for a handle; only the tests on real mounts do.

A takeover [disowns](rejoining.md) an inode whose pages may be wrong, and used to forget it outright. Its id must now stay taken, through further takeovers too, so its record stays, marked.
Its dentry is dropped as well. Otherwise the cache would keep the inode, and with it the handle stale, for exactly the file that an NFS client was writing.

An earlier release would expire names by handles with generation 0, take the `ESTALE` for success, and leave old names trusted. So new mounts have a new layout of the tables, which it refuses.
A mount that it has begun never agreed on `FUSE_EXPORT_SUPPORT`, and keeps counting. By hand: from `2f6aee4f` to this, back and forward again, under an open file and publishes from another node.

## Directories

| Option | |
|---|---|
| Answer `.` and `..`, and let the kernel reconnect from below | The gates and the rules for moves would meet directories without a parent. And the kernel says `ESTALE` if a rename comes between its listing and its lookup. Kept only for a dentry that is dropped in the instant before the reply. |
| **Walk there first** | Chosen. The `.` lookup holds no lock, and the code that follows a moved directory already brings a given inode to its true place, trying until it has. It needed one new condition. |

For 25 s, one tree was moved 154 times, dentries were dropped 930 times and 5,231 files were published by rename, under 28,000 opens by handle on another node. None failed, and none showed an old file.

The handle of a removed directory names a block that may hold a new one. To bring that up under the old id would take the dentry from its true inode before the kernel compared generations.
So a directory answers only to its first 32 ids.

## What is left

A kernel that has a dead file's inode under a node id compares generations and asks nobody, so a live file with that id is stale there. It takes a handle from another node. The tag follows the serial, so 8,192 serials in a row never
collide, and a node that has seen a handle prunes inodes as soon as their locks go. That is no proof. Only the kernel could give one.

A wrong guess: that a removed directory's first `OPENDIR` always fails, so that only the second try needed a check. It stays until it is swept, and its handle opened it. The test for deleted files found that.
