# A remount lifted what it did not name

**Found by** a tester (a model).

**How it showed.** `remount,noexec` made a mount with `read-only` in `/etc/fstab` writable. `remount,ro` lifted a `noexec` or `nosuid` that had been given by hand, and warned of a `chap-file` that nobody had named.

**Cause.** `mount` mixes its own defaults and the options in `/etc/fstab` with those that it was given.

**Fix.** The helper reads the command line of `mount`. It lifts, and warns of, only what is named there. A bare `remount` applies `/etc/fstab`.

**Test.** `tests/commands/ways_to_mount.rs`: `a_remount_lifts_only_what_it_names_and_speaks_of_nothing_else`.
