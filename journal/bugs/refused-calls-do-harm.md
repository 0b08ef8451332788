# Calls that are refused do harm

## How it showed

A user with no right to a file had his opens of it refused. Meanwhile another user's program failed with `ETXTBSY`, and root's lease was broken. A refused `rename` unmounted root's mount, and on Linux 6.1 so did a refused `stat`.

## Cause

Without `default_permissions` the kernel begins a call before the node can refuse it: it takes write access and breaks leases before it sends `OPEN`. And when a lookup fails or names another inode, it drops the dentry with the mounts on it (`d_invalidate`).

## Fix

[The kernel checks too](kernel-allows-without-asking.md), before it begins a call. A refused `rename` does not displace its target in the kernel.

A call whose right is taken away between the kernel's check and the node's can still do this harm, as it could have a moment before.

## Test

`an_open_that_is_refused_breaks_no_lease` in `tests/exactness/unasked.rs`, and `a_rename_that_is_refused_leaves_the_directory_in_its_way_its_path` in `tests/coherence/removing.rs`.
