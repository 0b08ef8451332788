# A node without root's capabilities took over a mount for all users

**Found by** a tester (a model).

**How it showed.** After a second `mount --rejoin` without `CAP_SYS_PTRACE`, a user's `RWF_APPEND` overwrote another node's appends.

**Cause.** Only a new mount asked whether its node could see every caller.

**Fix.** The second command refuses, before the first hears of it.

**Test.** `tests/commands/ways_to_mount.rs`: `a_node_that_cannot_see_all_callers_takes_over_no_mount_for_all_users`.
