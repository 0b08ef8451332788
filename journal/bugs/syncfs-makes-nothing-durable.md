# `syncfs` returns with nothing durable

**Fixed for `sync`** on root's mounts, from Linux 6.18. **Open for `syncfs`** until the kernel offers `FUSE_HAS_SYNCFS`.

## How it showed

A program writes a file and calls `syncfs`, or `sync`. If its node is killed within the next second, the file is gone.

## Cause

`fuse_sync_fs` returns at once unless `fc->sync_fs` is set, and Linux 7.3 sets that only for virtiofs and `fuseblk`. The node asks for `FUSE_HAS_SYNCFS`, and gets the request from a kernel that offers it.

## Fix

`sync` visits every file system, also one that is mounted nowhere. So the node keeps an empty `fuseblk` on a loop device (`kernel/sync_relay.rs`), and answers its `SYNCFS` once all that it has done is durable.
The volume's own mount is as it was. The loop device frees itself however the node ends. A caller that is killed is let go, and the kernel ends a relay that has not answered for 100 s. The node then makes a new one.

A node that cannot make a relay says so when it mounts: an ordinary user's, or one in a container without loop devices.

## What was tried

`syncfs` visits only the volume's own mount. Nothing else in `sync_filesystem` reaches the node and waits. A dirty inode would, by `fuse_write_inode`, but only the write-back cache makes one, and with that the kernel
trusts its own sizes and times. A dirty page was tried as bait: with the node paused, `syncfs` still returned in 0.3 ms.

A small server was mounted as `fuseblk`, as the volume itself would have to be. It does get the request. But every unmount then waits for an answer to `DESTROY`, even `umount -l`, so a paused node
would hang whoever clears up after it. The table of mounts shows `fuseblk.allmend` in place of the type by which scripts and `allmend` itself find a volume.
That is worse than waiting a second, and a kernel with `FUSE_HAS_SYNCFS` needs none of it.

The only other way is to make every call durable before it returns.

## Test

`sync_waits_until_all_is_durable_or_its_caller_is_killed` and `the_loop_device_for_sync_ends_with_its_node`, in `tests/exactness/syncing.rs`.
There, `what_was_done_before_syncfs_survives_its_node` is expected to fail.

## Cost

A loop device for each mount. Anybody's `sync` on the machine waits for a node that is paused, or that has changes and no disk, for up to 115 s each.
