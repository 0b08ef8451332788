# stat showed mode 0 and owner root

## How it showed

Seed 70002678 of `--syscalls` on `548bb41`. It was not seen on a real mount, where the window is a few instructions.

## Cause

The first reply for an inode gave its attributes a timeout. The kernel lets other threads find a new inode before it has stored the mode and the owner (`fuse_iget`), and marks them
valid before it stores them (`fuse_change_attributes_common`). A `stat` in between was answered from the empty inode.

## Fix

A new inode's attributes count as changed, so they get no timeout until they have stood for 0.2 s (`cache/attributes.rs`).

## Test

`the_first_lookup_of_an_inode_lets_no_stat_go_by_the_mode_that_the_kernel_has`, in `tests/rights/permissions.rs`. It checks that the kernel has to ask, and does not meet the race itself.

## Cost

In those 0.2 s a `stat` takes one request more.
