# A refused store moved an immutable file's times

**Found by** a tester (a model).

**How it showed.** After `chattr +i`, a store through an older descriptor's mapping failed, and changed `mtime` on every node.

**Cause.** Every lost write stamped its file, in case a part had landed.

**Fix.** One that the flags have forbidden does not.

**Test.** `tests/exactness/flags.rs`: `a_store_that_a_flag_forbids_leaves_the_times_alone`.
