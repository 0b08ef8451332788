# A test demanded a write that the disk had dropped

**Found by** the tests, in one of two runs on a machine with a load of 120.

**How it showed.** `a_node_that_wakes_fenced_writes_nothing_and_serves_nothing_stale` said that the node never tried to write.

**Cause.** The test's disk hangs up at random. The log shows that it did so 10 ms after the woken node had logged in, and that the node knew of its fence before it had logged in again.
So no write reached the disk, which is right. But that round did not put the fence to the test.

**Fix.** Such a step is played again, at most twice in a run. Every round keeps all its other assertions, and each step must still end with a write that the disk has refused.
