# Calls that are refused do harm

## How it showed

A user with no right to a file had his opens of it refused. Meanwhile another user's program failed with `ETXTBSY`, and root's lease was broken. A refused `rename` unmounted root's mount, and on Linux 6.1 so did a refused `stat`.

## Cause

Without `default_permissions` the kernel begins a call before the node can refuse it: it takes write access and breaks leases before it sends `OPEN`. And when a lookup fails or names another inode, it drops the dentry with the mounts on it (`d_invalidate`).

## Fix

[The kernel checks too](kernel-allows-without-asking.md), before it begins a call. A refused `rename` does not displace its target in the kernel.

An `open` whose right is taken away between the kernel's check and the node's can still do this harm, as it could have a moment before.

A walk that a `chmod` overtook in that way still detached mounts. `fuse_dentry_revalidate` keeps a dentry only for its own inode, `ENOMEM` or `EINTR`, in Debian's 6.1, 6.12 and 7.3.11 alike.
That was held to need a change to Linux, since to confirm the name lets the caller pass. But he has passed the kernel's check, and would pass a [trusted name](../decisions/gates.md) with no request at all.
So the node now confirms a name that its kernel has, if that is still true (`confirm_known`). The walk counts as made before the `chmod`. Every other name is refused as before.

Without this the test loses its mount on 6.12.124. With it, it passes on all three.
To say `EINTR` would have kept the dentry too. It was not chosen, since no `stat` on a local disk says that.

**A lookup that fails** dropped the dentry too, and a job would then write below a mount point. NFS keeps the dentry for any error but `ENOENT` and `ESTALE` (`nfs_lookup_revalidate_done`). CephFS drops it.

- If only the file's inode is damaged, a name that the kernel has is confirmed to anybody, as it was to root. The next request says `EIO`.
- For any other `EIO` of such a name the node says `ENOMEM`, as its last step. That covers a directory that cannot be read, a journal that cannot be replayed, and a barred caller.
  A node that has stopped still says `EIO`, since its mount is over.

| Option | Why not |
|---|---|
| `EINTR` | Programs repeat the call for ever. |
| Confirm the name, and fail the thread's next request with `EIO` | A walk into a mount, or with `O_PATH`, sends none. It would go by a name that another node may have moved. |
| `ENOMEM` only where something is mounted | No request or notification tells, and the node cannot see other namespaces. |

## Cost

Such a call says "Cannot allocate memory", where promises P12, P29 and R9 said `EIO`. The log and the counter of errors have the cause. A name that the kernel lacks still gives `EIO`.

## Test

`an_open_that_is_refused_breaks_no_lease` and `a_walk_that_a_chmod_overtakes_detaches_no_mount_and_learns_no_other_name` in `tests/exactness/unasked.rs`, and `a_rename_that_is_refused_leaves_the_directory_in_its_way_its_path` in `tests/coherence/removing.rs`.
`a_lookup_that_meets_damage_detaches_no_mount` is in `tests/commands/fsck.rs`. The tests' 7.3.0 keeps the mounts by itself, so it runs in the guests too.
