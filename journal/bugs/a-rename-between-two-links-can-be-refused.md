# A `rename` of one hard link onto another is refused to a caller who may not remove them

## How it showed

Found by the check of the promises. `a` and `b` were names of one file, in a directory that was sticky or that the caller might not write. `rename(a, b)` said `EPERM` or `EACCES`. POSIX has it succeed and do nothing. Nothing changes either way.

## Cause

Each name has a kernel inode of its own ([why](../decisions/kernel-boundary.md)). So `vfs_rename` does not see that source and target are one, and `may_delete` refuses before any `RENAME` is sent.

## Why it stays

The node is asked only for the two lookups and the directory's permissions, and an error from any of those fails the call. That leaves two false answers, and each gives a user a power that he must not have.

- **Answer the second lookup with the source's inode.** The kernel then drops the target's dentry (`d_invalidate`), which detaches whatever is mounted on it in every namespace, and shows those who have it open a deleted file.
  The node cannot know of such a mount. The callers in question are just those who may not remove the name, and any of them could then do that.
- **Show a mode that lets the caller pass.** The kernel judges by the mode that it has stored in the directory's inode, for all threads. It alone checks `fs.protected_symlinks` and its kin, which rest on the sticky bit.

## Test

`a_rename_of_one_link_onto_another_needs_no_right`, in `tests/exactness/rare_calls.rs`, is expected to fail.
