# A refused reset kept a node off a controller that had come back

## How it showed

Found by an independent tester of the failover, on an array that refuses resets. Controller 0 died with a write of a node, whose connection to controller 1 broke once during the drain. Controller 0 came back, and the array failed back to it.
The node was logged in there, but its calls hung for 90 s and it lost its mount. No data was lost.

## Cause

The resumed drain found the key gone, had no proof, and set out to wait 3 minutes in place of the reset. The new login at controller 0 ended the write, but not the wait. The registrar is one task, so it admitted no path meanwhile.

## Fix

The wait ends as soon as no write is in doubt (`iscsi/src/registrar.rs`). Had that been so at the start, there would have been no reset. A node that knows itself fenced has only forgotten its doubts, so it waits on, and
[does not take the plain key](a-fence-missed-a-write-that-its-victim-was-draining.md).

With three controllers the write can stay in doubt while the draining path goes to standby, and the node could not move to the third. That was found in reading. The draining path now hands over if it can carry
nothing and a third could. That one is admitted under its own draining key, and takes up the drain.

## Test

`a_drain_whose_reset_is_refused_ends_when_the_lost_path_has_logged_in_again`, in `crates/cluster/tests/simulated/failovers.rs`. The one after it guards the exception for a fenced node.
`a_drain_whose_reset_is_refused_moves_to_a_third_controller_when_its_own_goes_to_standby` has the third controller.

## Cost

The 3 minutes begin anew when a third path takes up the drain.
