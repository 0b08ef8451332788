# `syncfs` returns with nothing durable

**Open.**

## How it showed

A program writes a file and calls `syncfs`, or `sync`. If its node is killed within the next second, the file is gone.

## Cause

`fuse_sync_fs` returns at once unless `fc->sync_fs` is set, and Linux 7.3 sets that only for virtiofs and `fuseblk`. The node asks for `FUSE_HAS_SYNCFS`, and gets the request from a kernel that offers it.

## What was tried

Nothing else in `sync_filesystem` reaches the node and waits. A dirty inode would, by `fuse_write_inode`, but only the write-back cache makes one, and with that the kernel
trusts its own sizes and times. A dirty page was tried as bait: with the node paused, `syncfs` still returned in 0.3 ms.

A small server was mounted as `fuseblk`, on a loop device. It does get the request. But every unmount then waits for an answer to `DESTROY`, even `umount -l`, so a paused node
would hang whoever clears up after it. The table of mounts shows `fuseblk.allmend` on `/dev/loop0` in place of the type and the URL by which scripts and `allmend` itself find a volume,
and each mount takes a loop device, which a container lacks. That is worse than waiting a second, and a kernel with `FUSE_HAS_SYNCFS` needs none of it.

The only other way is to make every call durable before it returns.

## Test

`what_was_done_before_syncfs_survives_its_node`, in `crates/cli/tests/exactness/syncing.rs`, is expected to fail.
