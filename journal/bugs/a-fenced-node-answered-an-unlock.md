# A fenced node answered an unlock

**Open.**

## How it showed

It failed [the hour on `6c2263db`](../checks/final-runs-6c2263db.md), by one call of 93.6 million. A node had been stopped for 6 s, and recovered. In the 15 ms between waking and hearing of its fence,
it answered an `fcntl` of the probe for byte ranges, at the step that sets or ends a lock.

## Cause

This is from reading: the record does not say which of the two the call was. But to take a lock waits for the node's lease, and to end one does not, unless it is a write lock with something to save (`Adapter::lock`, in `crates/fuse/src/calls/advisory.rs`).

No lock has two holders by this, and no byte is wrong. But the program is not told that its lock had ended long before, until its next call fails.

## The route

End the lock, and then wait for the lease before replying, as [`statfs`](a-fenced-node-answered-statfs.md) does. An unlock would then wait through a stall of the disk.
That is the second call of this kind, so the better rule is one test of the lease before every reply that reports success, with a list of the exceptions.

Neither has been tried, and there is no test. It was found when there was no time left to run the hour again.
