# A file's new owner cannot set its ACL through an old descriptor

**Open.**

## How it showed

`fsetxattr` says `EPERM` if another node has given the caller the file since it was opened. After an `fstat` it works.

## Cause

`set_posix_acl` goes by the owner that the kernel last heard of, and no notification can tell it a new one.

## What was tried

Nothing yet. The node would have to `statx` each open name of the file before the other node's `chown` returns.

## Test

`a_new_owner_sets_an_acl_through_an_old_descriptor`, in `crates/cli/tests/exactness/exceptions.rs`, is expected to fail.
