# One held write of a dead node froze the healthy nodes one after another

## How it showed

A node was killed while the array held one of its writes for 25 s, and was mounted again at once. Within seconds no node could save a file, even in a directory of its own.

## Cause

Two fencers need a reset, whose answer waits for the held write. The connection that had sent it carried nothing meanwhile, since a new login would have lost the answer. So the guardian stopped beating.
The next guardian took over, and sent a reset of its own.

## Fix

A reset goes on a session of its own (`iscsi/src/aside.rs`), so its sender logs in again and goes on like every other node. A path that is draining another carries on through such a login too.
If the array refuses the second session, the reset is sent as before.

## Test

`cluster/tests/simulated/failovers.rs`: `one_held_write_of_a_dead_node_stops_no_other_nodes_heartbeats`. `disk/tests/failover.rs`: `a_node_goes_on_writing_while_the_reset_of_its_own_drain_is_unanswered`.

## Cost

One login for each reset. It needs no registration.
