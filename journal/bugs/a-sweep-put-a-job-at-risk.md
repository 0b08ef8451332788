# A sweep that changed nothing put a job at risk

Found by the simulator's test of every step. A create in a shared directory returned, its node was killed, and so was the successor, a moment after it had answered a `stat` of the new file. The job was barred, though it had lost nothing.

**Cause.** Since [a call returns with the owner's commit](../decisions/waits-of-a-change.md), a death often loses the resolving of a link. Another node had resolved this one, but the dead node's ledger still listed the file.
The successor's sweep took it off the list. That transaction changes nothing of the file, and yet made it count as unconfirmed until the next commit. Whoever looked at it then was entered as having seen a change.
The flaw was older, but took a death in the middle of a call.

**Fix.** The unlisting is implied, as the resolving is. If it is lost, the next sweep makes it again.

**Test:** `the_sweep_of_a_link_that_another_has_resolved_leaves_nothing_of_its_file_unconfirmed`, in `crates/fs/tests/fs/owners/unresolved.rs`.
