# A fenced node answered an unlock

## How it showed

It failed [the hour on `6c2263db`](../checks/final-runs-6c2263db.md), by one call of 93.6 million. A node had been stopped for 6 s, and recovered. In the 15 ms between waking and hearing of its fence,
it answered an `fcntl` of the probe for byte ranges, at the step that sets or ends a lock.

## Cause

This is from reading: the record does not say which of the two the call was. But to take a lock waits for the node's lease, and to end one does not, unless it is a write lock with something to save (`Adapter::lock`, in `crates/fuse/src/calls/advisory.rs`).

No lock has two holders by this, and no byte is wrong. But the program is not told that its lock had ended long before, until its next call fails.

## Fix

It was the second call of this kind, after [`statfs`](a-fenced-node-answered-statfs.md). So the dispatcher now waits for the lease before each success (`under_lease`, in `calls/confirming.rs`).
The exceptions are the answers that the kernel keeps. Those are fixed under a file's lock, and a wait after that would let a recall overtake them.

An unlock, or the close of a file that is only read, now waits through a stall of the disk.

## Test

`a_node_that_wakes_fenced_confirms_no_unlock`, in `tests/rejoining/losses.rs`.
