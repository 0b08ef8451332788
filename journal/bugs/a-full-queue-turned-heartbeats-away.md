# A full queue turned heartbeats away

**Fixed.** Found by a reviewer (a model), with a proxy that gave the stand-in a queue of 16.

**How it showed.** 48 suspicions and 32 void leases in 40 s, and no fence. There were none if the same load waited in a queue.

**Cause.** A full unit says BUSY to a session that has no command there, and TASK SET FULL to the others. We repeated the first after up to 320 ms, and the second after 5 ms. So an idle node's heartbeat lost every free place to the writers.

**Fix** (`iscsi/src/session.rs`). A heartbeat, and any urgent command but a plain write, is repeated after 1 ms, for 2 s. Commits are left out, since they are the load.

**Cost.** In the first 2 s of an outage that answers BUSY, each such command is sent up to 1,000 times a second. It is a better chance and no guarantee: only the array could keep a place free.

**Test.** The stand-in's `queue_depth`, in `a_queue_that_others_keep_full_costs_no_idle_node_its_lease` (`crates/cluster/tests/simulated/slowness.rs`).
