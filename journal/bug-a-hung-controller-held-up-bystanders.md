# A hung controller held up calls that had nothing to do with it

**Open.**

## How it showed
`allmend torture --controllers 2` saw a bystander wait 6.4 s, and once 11.6 s. The stand-in disk was then changed, so that a write that is past recall goes on while its controller hangs.

It showed again on `9698559`, in the [18 minutes on 64 nodes](../docs/reliability.md#results): one `close` of 302,609 calls took 2.54 s, where 2.5 s are allowed. Its node took 0.9 s to give up the hung controller, and the disk took 1.4 s
to end that path's writes, while eight nodes reset it. The machine was overloaded.

## Cause
Such a write may land at any later time, so its place must not be written again until the array says that it has ended. If it is a commit, the node's later commits wait behind it,
and other nodes wait for what that node has locked.

## What was tried
The initiator holds back only those places. Its other writes, and other nodes', go on. But a write that was sent again by the other controller could be overwritten by its own first attempt, after a later one.
A fence does not help, since the replay must wait for the same write.

A commit alone could be sent again, if its place in the ring were then left alone until the first attempt has ended. That has not been built. A write to a block's home, which another node may write next, would still have to be waited for.

## Test
The harder fault is back, as `hangs_hold_writes`. Half of the simulator's seeds have it, and so have the failover tests of the initiator and of the cluster.
`writes_that_a_hung_controller_holds_delay_only_their_own_callers` checks who waits. `torture` does not set it, since it bounds every wait.

`a_commit_that_a_hung_controller_holds_keeps_nobody_from_other_files`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
