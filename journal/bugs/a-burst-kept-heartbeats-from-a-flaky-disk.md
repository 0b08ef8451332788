# A burst of writes kept a node's heartbeat from a flaky disk

## How it showed

Found by the simulator, in seed 1182. The disk broke a connection at one command in 300, and each new login took up to 2 s. A node that was writing back a scattered file lost four connections running, each within a millisecond, and was fenced.

## Cause

A new connection sent 120 commands at once. One of them broke it before the heartbeat had its answer, and the same burst was sent again.

## Fix

A connection that replaces another begins with four ordinary commands in flight, and earns one more with each answer (`iscsi/src/connection.rs`).

## Test

`a_burst_that_is_sent_again_and_again_does_not_keep_heartbeats_from_the_disk`, in `disk/tests/riding_out.rs`.

## Cost

After a new login a path takes five round trips to reach its full depth. If its first four commands are all slow, the next waits for a heartbeat's answer.
