# Calls that are refused do harm

**Open.**

## How it showed

A user with no right to a file had his opens of it refused. Meanwhile another user's program failed with `ETXTBSY`, and root's lease was broken. A refused `rename` unmounted root's mount, and on Linux 6.1 so did a refused `stat`.

## Cause

Without `default_permissions` the kernel begins a call before the node can refuse it: it takes write access and breaks leases before it sends `OPEN`. And when a lookup fails or names another inode, it drops the dentry with the mounts on it (`d_invalidate`).

## What was tried

A refused `rename` no longer displaces its target in the kernel. With `default_permissions` every case passed, at the price that [bug-protected-symlinks-do-nothing.md](bug-protected-symlinks-do-nothing.md) describes.

## Test

`tests/known-bugs/users/refused_but_done.py`, which is expected to fail. For the `rename`, `a_rename_that_is_refused_leaves_the_directory_in_its_way_its_path` in `crates/cli/tests/removing.rs`.
