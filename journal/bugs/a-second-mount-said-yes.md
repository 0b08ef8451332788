# A second mount on one directory succeeded

**Found by** a tester (a model).

**How it showed.** Over a running mount, `mount -o ro` with the URL spelled otherwise exited with 0 and did nothing. Two mounts at once lay on top of each other.

**Cause.** The helper took every such call for `mount --all`. A node looked for another mount only before it joined.

**Fix.** The helper looks for `--all`. A node looks again as it attaches, in turn with others of its network namespace.

**Test.** `tests/commands/ways_to_mount.rs`: `a_second_mount_is_refused_however_it_spells_the_url`, and the next.
