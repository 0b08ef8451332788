# With two controllers, a full link saved nothing

**Fixed.** Found by a tester (a model). A reviewer (a model) tried the fix first.

**How it showed.** 24 nodes each saved 8 MiB through 100 Mbit/s. That needs 17 s, and never ended. With one controller it did.

**Cause.** While another path is up, one that is silent for 1 s is given up. A ping waits behind the path's own writes, so a full link is silent too. The writes went to the other path, where the same happened, and the link stayed full of them.

**Fix** (`iscsi/src/connection.rs`). A backlog that TCP keeps acknowledging is a sign of life. The kernel of a hung controller acknowledges too, but leaves no backlog, or one that stands. And each silence that a command has met doubles the patience for it, up to the 5 s of a sole path.

**Cost.** A command that meets a second hung controller waits 2 s there, not 1 s.

**Test.** `a_write_gets_through_a_link_so_full_that_each_path_is_first_taken_for_silent` in `tools/disk/tests/failover.rs` covers the doubling. The simulator has no backlog in TCP, so only the tester's script has covered that part.
