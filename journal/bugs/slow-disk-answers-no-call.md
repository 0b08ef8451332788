# On a disk that took 0.6 s, no node answered any call

## How it showed

With 0.6 s added to every command, even a read of a cached file waited for ever.

## Cause

A lease ends 0.5 s after its heartbeat was sent, and so it was over before it began. Every call waited for a valid lease.

## Fix

A call also goes on once a heartbeat that was sent after it began to wait has renewed the lease, even one that has run out again. The node's locks were its own when the call began, so its answer is no
staler than one that was delayed on its way. The kernel gets no timeout with it.
A page outlasts its call, so [a fill waits for a lease](page-is-filled-without-a-lease.md).

A void node beats on, so success alone proves nothing. The heartbeat must *renew*, which it does only when every mark has been settled by a view that trusts the node.

## Test

`cluster/tests/simulated/slowness.rs`. `tools/models/check-leases` has the rule, and a counterexample for each half of it. A slow disk is also a fault of the simulated storms.

## Cost

None on a disk that is faster than a lease.
