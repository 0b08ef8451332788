# A failover that held a node several times got it fenced

## How it showed

In the simulator, an array with two controllers held its nodes' commands for up to 5 to 20 s, several times in one minute, and let them go in between. In a fifth of the seeds a healthy node was
fenced for [lagging](slow-node-keeps-its-locks.md), though it answered its peers and is promised 90 s.

## Cause

An observer that reads a heartbeat only now and then went by the average pace since its last look. One long hold and a few prompt heartbeats average out as slow, so it never saw the prompt ones that end a lag.

## Fix

Only a single heartbeat that is seen to come late adds to a lag.

## Test

`cluster/tests/simulated/failovers.rs`: `nor_do_several_such_holds_with_a_moment_between_them`.

## Cost

None. An array that lets exactly one heartbeat of a node through between holds, for 12 s and at least three times, still gets it fenced: that is just what a slow node looks like.
