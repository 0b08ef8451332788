# `syncfs` returns with nothing durable

**Open.**

## How it showed

A program writes a file and calls `syncfs`, or `sync`. If its node is killed within the next second, the file is gone.

## Cause

`fuse_sync_fs` returns at once unless `fc->sync_fs` is set, and Linux 7.3 sets that only for virtiofs and `fuseblk`. The node asks for `FUSE_HAS_SYNCFS`, and gets the request from a kernel that offers it.

## What was tried

Nothing else in `sync_filesystem` reaches the node and waits. A dirty inode would, by `fuse_write_inode`, but only the write-back cache makes one, and with that the kernel
trusts its own sizes and times. A dirty page was tried as bait: with the node paused, `syncfs` still returned in 0.3 ms. `fuseblk` takes a local block device for each mount, and root.
The only other way is to make every call durable before it returns.

## Test

`what_was_done_before_syncfs_survives_its_node`, in `crates/cli/tests/exactness/syncing.rs`, is expected to fail.
