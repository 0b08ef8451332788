# A seal inside a volume bound every node

**Found by** a tester (a model).

**How it showed.** A mount of a second volume on a directory of the first failed, and left that immutable on all nodes.

**Cause.** Only the unit's seal checked that its directory was local.

**Fix.** Every seal does. Such a mount stays in place, dead, when its node is stopped by a signal.

**Test.** `tests/commands/ways_to_mount.rs`: `a_failed_mount_inside_a_volume_seals_nothing_for_other_nodes`.
