# Any job could log in to the disk

**Found by** a review.

**How it showed.** The README's two commands set up a disk without CHAP. Any user of a node could log in to it, and read and change every file.

**Cause.** `mount` only warned.

**Fix.** A new mount that serves all users refuses such a disk, unless it has `--trust-local-users`. With mutual CHAP the login itself asks for CHAP, so a second one is tried without a secret: the array logs one refused login for each mount. Successors and upgrades do not check, since that would end running jobs. The package's upgrade writes the opt-out into each configuration without a secret (`packaging/keep-trust`), and only points at `/etc/fstab`, which is not ours to edit. A mark in `/etc/allmend` makes it do so once: at first the Debian package went by a version that did not exist yet, and the RPM opted out at every upgrade. Rigs use the variable, which older releases ignore. A portal that is down during the mount is not checked.

**Test.** `tests/commands/ways_to_mount.rs`: `only_a_new_mount_refuses_a_disk_that_admits_anyone_and_not_if_its_users_are_trusted`, `an_upgrade_of_the_package_keeps_each_configuration_without_a_secret_mounting`. The stand-in cannot play an open disk that also offers CHAP, so that refusal has no test.
