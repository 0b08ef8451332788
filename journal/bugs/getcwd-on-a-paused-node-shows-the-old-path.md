# getcwd on a paused node shows a moved directory's old path

**Open.**

## How it showed

It is what is left of [following moved directories](a-slow-node-follows-a-moved-directory-late.md). `..` is right in all of these.

- A node that is paused, cut off or over half a second late has not heard of the move when the rename returns. `getcwd` and `/proc` show the old path until it has.
- If two renames of directories cross, each node has 20 ms to follow and 20 ms to drop the dentries. One that is slower shows the old path until it has.
- `getcwd` fails with `ENOENT` from a lookup of the old name until the dentry is back, and on a node that takes over 0.2 s to follow.
- It fails until he enters again for whoever has entered by a second inode. A lookup gets one if the kernel cannot move the dentry twice running, or if its caller may not be traced.

## Cause

`getcwd` reads the dentries and sends no request (`prepend_path`). It fails if the directory's own is unhashed (`d_unlinked`).

## Why there is no fix

Only the node can move or drop a dentry, and a paused one does not run. To wait for its fence changes nothing, since its kernel answers as before. Dropping takes the parent's lock (`fuse_reverse_inval_entry`),
and moving tries that and the mount's lock for renames (`__d_unalias`), which a crossing rename holds until it is answered. One of the two must be answered first.
Half of that was wrong: [a lookup drops a dentry without the lock](getcwd-below-a-moved-directory-shows-the-old-path.md), and the node now makes one.

A lookup that says `ENOENT` of the old name always unhashes the dentry that it was sent for, wherever that is by then (`lookup_fast`, `d_invalidate`), and any other answer would be false.
A directory has one hashed dentry at a path, and no call of ours moves a program from one inode to another.

A lookup cannot wait for the dentry instead of giving a second inode. Until it is answered, every other lookup of that name waits for it in the kernel (`d_alloc_parallel`), the node's own too, and only that could move the dentry.

Nor would it help if the watchdog, or a node that is cut off, dropped dentries. A machine that hears nothing is in the same state whether or not a directory has been moved, and `getcwd` cannot be made to wait. If the dentry stays, the path is
wrong for a directory that has moved. If it goes, every job in one that has not is told that it has been removed, and every mount below is detached. Only a rename that waits for as long as any machine is paused would be right in both cases.

## Test

`a_node_that_is_paused_shows_no_old_path`, in `tests/coherence/moving.rs`, is expected to fail.
