# A node's backlog fed itself

**Fixed.** Found by a tester (a model), with `farm` on separate machines.

**How it showed.** At 40,000 operations a second and with no fault, 1,252 and 252 calls took over 30 s in two runs. On the late machines an operation took 7 to 14 requests for attributes and ACLs, and on the others 3.
One node at 30% of its capacity, whose disk stalled for 7 s, had waits of 17 to 33 s.

**Cause.** A directory's attributes last at most as long as the lease. Once the kernel's queue was that long, every thread renewed every directory on its path by itself, which made the queue longer.

**Fix** (`fuse/src/cache/slices.rs`). A node that is behind reads ahead, and serves a few threads at a time. [The decision](../decisions/slices.md) has the other tries, and the cost.
The tester's script, unchanged, no longer shows it. That is one run.

**Test.** `a_node_gets_as_much_done_for_thousands_of_threads_as_for_a_few` (`tools/sim/tests/backlog.rs`). Its node gets through 904 files a second for 8 threads. For 3,000 it is 843, and without the fix not one in the 4 s that count. A third of the simulator's kernels have a node that is behind for good, so that the other checks meet this order too.
