# A watch went deaf once the kernel had forgotten the directory above it

## How it showed

Found by an independent tester of ordinary programs. A job watched a file with `inotify`, and the kernel then dropped its unused dentries. The watch never heard of a write again, even on its own node.
It took no fault: a node that knows more than 32,768 inodes asks for that itself. A directory's watch missed what happened before some call merely looked the directory up.

## Cause

A watch keeps an inode but not its dentry. So the kernel forgot the parent, which got a new id at its next lookup. Inodes were found by the parent's id and the name, so the file got a second one.

## Fix

The node remembers which directory a forgotten inode was, for as long as others have names in it. A lookup of the same name in that directory, which finds the same file, gives the old inode (`Inodes::adopt`, in `fuse/src/cache/inodes.rs`).
That is what it would have given had the kernel kept the parent. The inode has no dentry elsewhere, since that would have kept the parent. A directory that may have been moved by a lookup is followed as before.

## Test

`a_watched_file_keeps_its_inode_when_its_directory_is_forgotten` and `a_watched_directory_keeps_its_inode_when_its_parent_is_forgotten`, in `exactness::one_inode`. The simulator's kernel has no watches.

## Cost

A count for each directory in which the kernel knows names, and one more look into a table for each name that is new to it.
