# A repair gave a user another's bytes

Found by a review. A repair gave each of two files a copy of the blocks that both mapped, and kept the mappings of a tree node whose last write was lost. Where the file had no checksum for such a block,
its user could then read what another had written there.

**Cause.** Without a sum nothing on the volume says whose the bytes are, and a repair throws away none that may be the user's.

| Option | Verdict |
|---|---|
| A hole, or a sum that always fails | Takes the bytes from their rightful owner too. |
| **Give the file to root, with mode 600 and no ACL** | Chosen. No byte is lost, and root can look and give it back. The log has its former owner and mode. |

That goes for two files of one user too, since others may be allowed to read only one of them.

**Left.** An outdated *inode* [cannot be told from a current one](a-lost-write-of-an-inode-gave-old-bytes.md), so its blocks raise no doubt unless another file still maps them.
And if a repair is interrupted between the round that copies the blocks and a later one that reaches the file which keeps them, the next repair sees nothing wrong with that file.

**Tests:** `one_that_has_no_checksums_to_tell_is_left_to_root` and the next, in `crates/fsck/tests/damage/space.rs`.
