# One tree a file, with versions in its pointers

**Problem.** Mappings, directory entries, inline bytes and extended attributes each need an ordered map that starts inside
the inode and grows without bound. And a directory that keeps changing hands must not be read again in full by each reader.

**One B+tree** from 64-bit keys to short values serves all four (`fs/src/tree.rs`, 300 lines), and fsck has one thing to
walk. The usual alternative, an extent tree, an extendible hash and a separate attribute area, was not built.

- Mappings are keyed by their *last* block, so the first key at or above a block finds it, and no search looks left. The
  catch is that shortening a file lowers a key, which could land in a full leaf; `rewrite` does it in place, so that
  truncating needs no space.
- An entry's key is its hash and a collision number, and is also its place in a listing, on every node and for its whole life.
- Offsets grow from the front and items from the back, because the journal logs byte differences.

**A parent names its child's version.** Each change then rewrites the path to the root, which it nearly did anyway for the
mtime. In return, a cached node is valid whenever its parent says so, with or without the lock: nothing is invalidated at a
handoff, a reader of a 500-name directory fetches only the leaves that changed, and a lost write is noticed.

**What goes along with a lock** is the inode and the four nodes changed last. At first those were whole blocks, and a keeper
remembered four such values a partition: on `farm`, 10,752 of 45,159 grants a second came with their inode. Leaving out the gap
in the middle of a node shrinks most inodes to under 500 bytes, so a keeper now remembers 64 KiB of them. Then all 18,847 grants
did, and disk reads fell from 27,382 to 8,007 a second. (The second run was also warmer, and had no name locks.)
