# A dead node of 0.2.0 barred every mount on LIO

**Fixed.** Found by [a tester (a model)](../checks/a-tester-on-the-turns-on-lio.md#finds).

**How it showed.** After the last node of 0.2.0 had died, no newer one could mount, not even to read, until somebody ran `allmend fence`.

**Cause.** A spoiled LIO is refused beside a tenant that [takes no turns](../decisions/taking-turns-on-lio.md). A dead one counted, and only a mount that had passed would have fenced it.

**Fix** (`cluster/src/admin/mount_trials.rs`). A newcomer that would be refused first watches those tenants, as it does a tenant whose slot it wants. If all are dead it fences them, and looks again. If one lives it fences nobody.

To leave the dead out of the count would not have been safe: a node that is only paused can wake and swap. The fence's own swaps are of that node's control sector only, as those of `allmend fence` are.

**Cost.** A refusal comes three heartbeats later. An old node that is paused for longer than `--fence-after` is fenced by a newcomer, as a member would have done.

**Test.** `old_nodes_that_have_died_or_lost_power_are_fenced_there_by_the_newcomers_whom_they_would_bar`, in `crates/cluster/tests/simulated/weak_swaps.rs`.
