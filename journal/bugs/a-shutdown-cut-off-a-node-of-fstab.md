# A shutdown cut off a node of `/etc/fstab`

**Found by** a tester (a model).

**How it showed.** At a clean shutdown, a node that systemd had mounted lost its network and was fenced.

**Cause.** It got no scope, and a mount unit is dead as soon as `umount` has returned.

**Fix.** Every node that the helper starts under systemd gets its scope.

**Test.** `scripts/test-under-systemd` counts recoveries after a shutdown, but its disk is too fast to lose the race.
