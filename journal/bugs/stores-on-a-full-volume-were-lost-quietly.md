# Stores that found the volume full were lost quietly

## How it showed

A sparse file was mapped and filled on a full volume. Another node's `fsync` succeeded without the bytes, the two nodes read different contents,
and the writer's `fcntl` lock outlived it.

## Cause

Failed pages had a count of their own, in one node's memory. The kernel kept such a page as clean. And `fuse_flush` returns a pending error
without sending the `FLUSH` that ends the caller's locks.

## Fix

A failed page is a loss like any other (`data/loss.rs`): the inode counts it, and every descriptor hears of it from the node. The kernel is told that the page
is written, and the page is then dropped. The separate count is gone.

The stores are still lost. FUSE does not tell of the first store to a page, so space cannot be refused then, as ext4 does with `SIGBUS`.
As on any Linux file system, a descriptor hears of a loss from one sync, and the next succeeds.

## Test

`stores_that_find_no_space_fail_an_fsync_on_any_node_and_are_shown_by_none` and `a_job_whose_stores_find_no_space_takes_its_lock_along`, in `tests/coherence/mapping.rs`.
