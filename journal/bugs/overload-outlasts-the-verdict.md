# Overload outlasts the verdict

**Open.** Found by the simulator's sweep of loads against faults.

**How it shows.** On a disk whose commands take 0.5 s or more, and in a crowd on processors that are ten times too slow, a recovery takes over 30 s. On processors that are 30 times too slow, healthy nodes are fenced.

**Causes.** A recovery is about 26 round trips in a row. A node whose turns come over 0.6 s apart waits for vetting again and again, and writes no heartbeat.
[The decision](../decisions/one-verdict.md#what-is-left) has the figures.

**Tests.** `crates/cluster/tests/simulated/sweep.rs`.
