# A hung controller held up calls that had nothing to do with it

## How it showed
`allmend torture --controllers 2` saw a bystander wait 6.4 s, and once 11.6 s. The stand-in disk was then changed, so that a write that is past recall goes on while its controller hangs.

## Cause
Such a write may land at any later time, so its place must not be written again until the array says that it has ended. If it is a commit, the node's later commits wait behind it,
and other nodes wait for what that node has locked.

## What was tried
Nothing is safe but to wait: a write that was sent again by the other controller could be overwritten by its own first attempt, after a later one.
The initiator does hold back only those places. Its other writes, and other nodes', go on.

## Test
The harder fault is back, as `hangs_hold_writes`. Half of the simulator's seeds have it, and so have the failover tests of the initiator and of the cluster.
`writes_that_a_hung_controller_holds_delay_only_their_own_callers` checks who waits. `torture` does not set it, since it bounds every wait.
