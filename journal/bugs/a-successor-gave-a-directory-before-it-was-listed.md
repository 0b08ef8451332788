# A successor gave a directory before it was listed there

**Fixed.** `a_rename_of_a_directory_with_a_subdirectory_returns_after_a_takeover` failed once on a busy machine: `getcwd` had the old path after another node's rename had returned.

**Cause.** The successor of a dead node registers in its kernel's directories in the background. A lookup took the start of that for its end, so a job could enter a directory whose movers did not yet know of the node.
[Pledges](../decisions/renames-go-by-pledges.md) made that likelier, since a mover now lists the nodes before its commit and not after. This is from reading: the failure did not repeat in 24 runs, but the new test shows the same.

**Fix.** Until the registration is in effect, a lookup has the node listed by itself, and finds the name again (`fuse/src/calls/lookup.rs`). That costs it a lock and a question.

**Test.** `nor_does_the_successor_of_a_dead_node_let_a_job_enter_one_before_it_is_listed`.
