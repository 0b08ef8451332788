# The unit gave up on a long recovery

**Found by** a tester (a model).

**How it showed.** After all nodes had died, with one of LIO's portal groups down, the unit restarted for ever.

**Cause.** systemd ends a start after 90 s. The fence takes 180 s, counted anew by each process.

**Fix.** `TimeoutStartSec=infinity`. A mount that cannot reach its disk still fails by itself.

**Test.** `tests/commands/ways_to_mount.rs`: `the_unit_waits_for_a_recovery_however_long` checks only the setting.
