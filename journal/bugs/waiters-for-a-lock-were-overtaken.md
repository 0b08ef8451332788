# Waiters for a lock were overtaken

**Narrowed.**

**How it showed.** A tester (a model) queued 48 jobs on four nodes for one lock, which each held for a few milliseconds. One was passed by 37 younger ones.

**Cause.** Waiters follow the lock to its new node one at a time. If it moves on first, several nodes have lines, and each calls its own oldest.

**Fix.** A line keeps its node among those that a try asks. A waiter who learns of an older one that is due goes to stand behind him.

**What was tried.** The first version gave way without a limit, and hung the test of random locks under faults. By reading, two readers kept giving way to a writer whom each other's calls held back. The limit is now eight times in a row.

**A second cause.** If each lock was held for about as long as a try and a message take, a waiter came to the holder's node just after the lock had gone. His line then had no pin, nobody asked it, and the next waiter passed him. That could repeat.
With 400 µs, 6 of 100 seeds had a waiter passed by three or more. Now a node that refuses a caller keeps a line open for 50 ms, and none of the 100 has. To keep the old place until the new one is confirmed was considered, but two who give way to each other's lines would deadlock.

**What is left.** Nobody sees a waiter during the one message that takes him to another line, or one who needs over 50 ms for it.
For an exact order every waiter's node would have to be asked, and a silent one would then hold up a lock that it never had. That was not built.

**Test.** `waiters_on_four_nodes_keep_their_places_however_briefly_each_holds_the_lock` and the next test, in `crates/fs/tests/fs/advisory.rs`.

**Cost.** A blocking request takes a second round trip to each node that has other locks on the file, or a line for it. A node that falls silent within 50 ms of refusing a lock holds that file's locks up until it is recovered, even if it has unlocked.
