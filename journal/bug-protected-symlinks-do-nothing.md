# `fs.protected_symlinks`, `_regular` and `_fifos` do nothing

## How it showed

Root wrote to a predictable name in a directory of mode 1777, where a user had planted a symbolic link, and so emptied a file of its own of mode 600.

## Cause

The kernel makes these checks by itself, from the mode and owners that it has cached (`may_follow_link`, `may_create_in_sticky`). Without `default_permissions` it hides a directory's sticky bit from them (`fuse_change_attributes_common`).

## Fix

[The kernel checks too](bug-kernel-allows-without-asking.md), and so sees the sticky bit.
