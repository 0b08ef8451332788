# A remount cleared `nosuid`

**Found by** a tester (a model).

**How it showed.** With `allow-suid,nosuid` in `/etc/fstab`, `mount -o remount,ro` let any user run a set-ID program as root.

**Cause.** A remount applied its options in order, and mount(8) puts its own first.

**Fix.** Mounts and remounts share one list of denials, which win wherever they stand. mount(8) also passes back the `nosuid` of the kernel's table, so to lift that now takes `remount,suid,allow-suid`. The test of remounts in `installing.rs` says so too.

**Test.** `tests/commands/ways_to_mount.rs`: `nosuid_and_nodev_win_in_a_remount_too`.
