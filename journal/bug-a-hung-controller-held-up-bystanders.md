# A hung controller held up calls that had nothing to do with it

**A held commit no longer holds up other nodes. Open for its own node's calls, and for every other kind of write.**

## How it showed
Found by `allmend torture --controllers 2`, which saw a bystander wait 6.4 s, and once 11.6 s. The stand-in disk was then changed, so that a write that is past recall goes on while its controller hangs.

A later wait of 2.54 s had [another cause](bug-one-reset-led-to-a-storm-of-them.md).

## Cause
Such a write may land at any later time, so its place must not be written again until the array says that it has ended. Its caller was kept waiting until then. If it was a commit, the node's later commits waited behind it,
and other nodes waited for what that node had locked.

## Fix
A commit whose path is lost is sent again at once by another, and counts as durable when that attempt is answered. The first attempt is then a *straggler* (`iscsi/src/stragglers.rs`). It can do no harm:

- It has the same bytes as the second, and a sector is written whole or not at all. So the ring reads the same whether it lands, lands in part, or is aborted.
- Every later write or UNMAP of those sectors waits in the initiator until the path has been drained or has logged in again. That is what stops the ring from coming round to it.
- No other node writes the ring until the journal is closed, which waits for the stragglers, or until the node is fenced, which waits for all its writes as before.

The array must keep the second attempt when it aborts the first. Any initiator that fails over without a drain relies on that too. An array that makes the second wait for the first stalls the node as before.
So does one that has a cache and no FUA, since a write is repeated there after every failover.

## What is left, and why
A drain ends when the last write of its path has. So every other write that was in flight on that path still waits for the one that is held, and none of these can be sent again:

- **A heartbeat.** The next one goes to the same sector, and must not be undone by the last. Heartbeats and small commits share a path, so a held commit nearly always has one behind it.
  The node's lease then runs out, and its own calls wait. It still gives up its locks to the others.
- **A block's home, or a file's data.** Another node may write there next, and knows nothing of this one's stragglers. So its lock must stay. The blocks that went home in one batch with it wait too, and
  so does the checkpoint.

A fence does not help, since the replay must wait for the same write.

## Test
The harder fault is `hangs_hold_writes`. Half of the simulator's seeds have it, and so have the failover tests of the initiator and of the cluster. `torture` does not set it, since it bounds every wait.

`fs/tests/fs/held_commits.rs` has the bystander. `journal/tests/journal/cases.rs` has the ring that comes round, and the journal that is closed. `disk/tests/failover.rs` has the two tests that begin with `a_straggler`.

In `fs/tests/fs/open_bugs.rs`, `a_node_goes_on_while_a_hung_controller_holds_one_of_its_commits` and `a_checkpoints_write_that_a_hung_controller_holds_keeps_nobody_from_other_files` are expected to fail.

## Cost
None in the format or the protocol. A commit that is in flight in a failover may be written twice at the same time.
