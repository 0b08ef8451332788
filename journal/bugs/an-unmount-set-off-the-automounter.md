# An unmount set off the automounter

**Found by** a tester (a model). With `x-systemd.automount`, a volume was back a second after `umount`.

**Cause.** A node that has been unmounted looks at its mount point, in case that was a `umount -f` of a busy mount. Both an `open` with `O_DIRECTORY` and a `statx` without `AT_NO_AUTOMOUNT` ask the automounter.

**Fix.** A running node does neither to its mount point. The walk that follows a moved directory had the same mistake, after `umount -l`.

**Test.** `scripts/test-under-systemd`, since it takes a kernel with autofs.
