# A waiter for a lock lost its place at a takeover

A tester (a model) [reloaded the node of the oldest of four waiters](../checks/a-record-of-requests-at-0ffce882.md#finds), which was then served last.

**Cause.** A wait counted from when its request was carried out, and a successor carries it out anew. So does a node whose hand-over is called off.

**Fix.** The tables have the start of each wait, by its request. It costs two words for each waiter.

**What is left.** A lock that becomes free while the mount has no node goes to another's waiter. Waits that an older release has begun count from the takeover.

**Test.** `waiters_for_a_lock_keep_their_order_through_an_upgrade`, in `tests/rejoining/in_passing.rs`. Its waiters share a node, since a line holds back others for a remote one only for 0.25 s, which load can use up.
