# Waiters for a lock were overtaken

**Narrowed.**

**How it showed.** A tester (a model) queued 48 jobs on four nodes for one lock, which each held for a few milliseconds. One was passed by 37 younger ones.

**Cause.** Waiters follow the lock to its new node one at a time. If it moves on first, several nodes have lines, and each calls its own oldest.

**Fix.** A line keeps its node among those that a try asks. A waiter who learns of an older one that is due goes to stand behind him.

**What was tried.** The first version gave way without a limit, and hung the test of random locks under faults. By reading, two readers kept giving way to a writer whom each other's calls held back. The limit is now eight times in a row.

**What is left.** Nobody sees a waiter who is on his way between two lines, or whose line was formed after its node's last lock had gone. Neighbours have swapped places so in the simulator.
For an exact order every waiter's node would have to be asked, and a silent one would then hold up a lock that it never had. That was not built.

**Test.** `waiters_on_four_nodes_keep_their_places_however_briefly_each_holds_the_lock`, in `crates/fs/tests/fs/advisory.rs`.

**Cost.** A blocking request takes a second round trip to each node that has other locks on the file, or a line for it.
