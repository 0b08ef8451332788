# The kernel allows some calls without asking the node

**Open.**

## How it showed

The comparison with a local file system excused them: a walk through `.` or `..`, a watch by `inotify`, and the open of a FIFO. `access` also counts the capabilities of a user who is not root.

## Cause

The node checks rights, and the mount has no `default_permissions`. For these calls `fuse_permission` then sends no request, and for `access` one that does not say whose capabilities count.

## What was tried

A stranger who opens a private FIFO gets one that is connected to nothing. The cure for all is to have the kernel check too.

## Test

Three tests in `crates/cli/tests/exactness/exceptions.rs`, the count in `access.rs` beside it, and `a_walk_to_a_directorys_dot_misses_no_change_of_its_mode` in `crates/cli/tests/permissions.rs` are expected to fail.
