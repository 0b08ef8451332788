# `fs.protected_symlinks`, `_regular` and `_fifos` do nothing

**Open.**

## How it showed

Root wrote to a predictable name in a directory of mode 1777, where a user had planted a symbolic link, and so emptied a file of its own of mode 600.

## Cause

The kernel makes these checks by itself, from the mode and owners that it has cached (`may_follow_link`, `may_create_in_sticky`). Without `default_permissions` it hides a directory's sticky bit from them (`fuse_change_attributes_common`).

## What was tried

Mounting with `default_permissions`, while the node still checks under the lock, closes this and the two bugs named below. It was tried on Linux 6.1, and on 7.3 where it could run. But the kernel then judges by attributes that may be old:
it refused a new owner's `fchmod` through an old descriptor, and 23 of 32,304 opens that raced a change of ACL, and three tests of the mount failed. It needs every lookup to refresh the attributes first.

A smaller trial had the node's lookup refuse a planted file, as it does a forbidden FIFO.

See also [bug-refused-calls-do-harm.md](bug-refused-calls-do-harm.md) and [bug-rights-go-unchecked.md](bug-rights-go-unchecked.md).

## Test

The three `protected_*` cases of `tests/known-bugs/users/unchecked.py`. They are skipped where those settings are off.
