# A lock on a directory excludes only its own node

**Open.**

## How it showed

`flock` on one directory succeeds on two nodes at once. So does a lock by `fcntl`, and either on a FIFO or a socket.

## Cause

`fuse_dir_operations` has neither `flock` nor `lock`, so the kernel keeps such locks in its own tables, and sends no request.

## Why there is no fix

`fuse_dir_operations` has `llseek`, `read`, `iterate_shared`, `open`, `release`, `fsync` and the two kinds of `ioctl`. `sys_flock` calls the file system only `if (fd_file(f)->f_op->flock)`, and otherwise `locks_lock_file_wait`. `vfs_lock_file` does so only `if (filp->f_op->lock)`, and otherwise calls `posix_lock_file`. `fuse_init_dir` gives every directory
that one table, and `init_special_inode` gives FIFOs and sockets the kernel's own. No feature of the protocol turns these requests on, and it does not learn that a lock was asked for. The test shows that no request comes.

A node could take such a lock itself beforehand, in its own kernel. That does not help at any price in speed. Let two nodes have the directory open, and nobody hold the lock. A `LOCK_NB` on either alone must succeed,
so neither kernel may have a lock in its way. That call sends nothing and waits for nothing, so nothing has changed in the other kernel when it returns. The same call there then succeeds too.

## Test

`a_lock_on_a_directory_excludes_other_nodes`, in `tests/open_bugs.rs`, is expected to fail.
