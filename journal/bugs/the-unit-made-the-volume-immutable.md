# The unit made the volume's root immutable

**Found by** a tester (a model).

**How it showed.** After the unit had been started over a running mount, no node could change the root.

**Cause.** Its `chattr +i` followed the path into the mount.

**Fix.** The unit has the program set the flag, beneath any mount of ours, and never on a FUSE file system. `--seal` would not have done: it leaves the directory open after `umount`, and if it has files.

**Test.** `tests/commands/ways_to_mount.rs`: `the_unit_seals_the_bare_directory_and_never_the_volume_on_it`.
