# `fs.protected_symlinks`, `_regular` and `_fifos` do nothing

## How it showed

Root wrote to a predictable name in a directory of mode 1777, where a user had planted a symbolic link, and so emptied a file of its own of mode 600.

## Cause

The kernel makes these checks by itself, from the mode and owners that it has cached (`may_follow_link`, `may_create_in_sticky`). Without `default_permissions` it hides a directory's sticky bit from them (`fuse_change_attributes_common`).

## Fix

[The kernel checks too](kernel-allows-without-asking.md), and so sees the sticky bit. That left two ways round `protected_regular`, and in each the call is now sent back, to find the file with its true owner:

- Another node plants the file between the lookup and the `CREATE`. The kernel checks no file that a create gives it.
- The file's lock is withheld from the lookup, whose placeholder has the caller for its owner.

## Test

The last three tests of `tests/exactness/unasked.rs`. They change no setting, so where the settings are off, two show only that the call is sent back, and the third shows nothing.
All three were run with the settings on, on Linux 6.1 under QEMU.
