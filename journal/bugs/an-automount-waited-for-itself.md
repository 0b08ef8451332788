# An automount waited for itself

**Found by** a tester (a model).

**How it showed.** With autofs or `x-systemd.automount`, each use of the path hung.

**Cause.** Only the automounter's process group may walk into a directory that is being mounted, and the helper started the node in a new one.

**Fix.** The node, or its supervisor and then the node, leaves the group once the mount is ready.

**Test.** `tests/commands/ways_to_mount.rs`: `a_node_of_fstab_stays_in_the_group_of_mount_until_it_is_ready_and_no_longer`.

The first fix asked for the supervisor's group, and panicked where its leader was outside the PID namespace. The node now just tries to join until it can.
