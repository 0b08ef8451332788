# A lock on a directory excludes only its own node

**Outside.**

## How it showed

`flock` on one directory succeeds on two nodes at once. So does a lock by `fcntl`, and either on a FIFO or a socket.

## Cause

`fuse_dir_operations` has neither `flock` nor `lock`, so the kernel keeps such locks in its own tables, and sends no request.

## Why only Linux can end it

[The terms](../decisions/what-counts-as-outside.md) say what counts. This holds for 6.1, 6.12 and 7.3.

**The path.** `flock` calls the file system only if its operations have `flock`, and otherwise `locks_lock_file_wait`. `vfs_lock_file` does the same with `lock` and `posix_lock_file`.
`fuse_init_dir` gives every directory `fuse_dir_operations`, which has neither. `init_special_inode` gives FIFOs and sockets the kernel's own. So no request is sent.
Only `flock` can fail to exclude on a directory: an exclusive `fcntl` lock needs a descriptor that can write (`check_fmode_for_setlk`).

**No server can be right.** Let two nodes have the directory open, and nobody hold the lock. A `LOCK_NB` on either alone must succeed, so neither kernel may have a lock in its way.
That call sends nothing and waits for nothing, so the other kernel is unchanged when it returns. The same call there then succeeds too.

| Lever | Why it fails |
|---|---|
| `FLOCK_LOCKS` and `POSIX_LOCKS` in the handshake | Only `fuse_file_flock` and `fuse_file_lock` heed them, and directories have neither. |
| A flag in the reply to `OPENDIR`, or a mount option | None changes the table of operations. |
| Refuse `OPENDIR` | It looks the same for a listing (term 1). |
| The node holds the lock in its own kernel, on every open directory | That is no refusal, but a false "somebody has it". `flock -n` would skip its job, and a plain `flock` wait for ever. |
| It also watches `/proc/locks`, and lets waiters in by turns | A `LOCK_NB` leaves no trace there, and still gets the false answer. |

**The smallest change** gives `fuse_dir_operations` the two functions of files, behind a flag of the handshake.

**NFS** is the same: `nfs_dir_operations` has neither. **CephFS** has both in `ceph_dir_fops`.

## Test

`a_lock_on_a_directory_excludes_other_nodes`, in `tests/open_bugs.rs`, is expected to fail.
