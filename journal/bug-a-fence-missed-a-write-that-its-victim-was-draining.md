# A fence missed a write that its victim was draining

## How it showed

Found by an independent tester of the failover, in 8 runs of 8. Controller 0 hung with a write of node a. Controller 1 restarted and forgot its registrations. Node a registered again, and was killed within two round trips.
Node b fenced it, overwrote the same bytes, and `fsync` returned. When controller 0 came back, a's write landed on b's.

The author then found a second way, in reading, which needs no lost registration. A node that was draining was fenced alive. It logged in again, saw the fencer's note, and went back to its plain key before the fencer's preemption came.

## Cause

A drain takes the lost path's registration at once, and then waits for its writes. From then on no fencer's preemption waits for them. The fencer knows that only because the victim has no plain key: it finds a draining key or none, and resets the unit.
Nothing kept the plain key from coming back too early. One preemption of it was then answered GOOD, and taken for proof.

1. A path that registered anew always took the plain key, and changed it for its draining key later.
2. A node that knows itself fenced fails its writes in doubt, and forgets them. Its drain then saw nothing to wait for, and ended as usual.

The model had neither, since its drain could not lose its connection between taking a key and the answer.

## Fix

One rule, in `iscsi/src/registrar.rs`: **no path takes the plain key while a write may be outstanding on a path without a registration.**

- If another path may have writes outstanding, a candidate takes the plain key only if that is listed, and no draining key is. Otherwise it takes its draining key.
- A draining path preempts nothing until it has been vetted, since it may now be a new one.
- A node that has forgotten its doubts leaves its keys as they are.

## What it rests on

- The array does not give a path an older key back. One that restarts from an old copy of its registrations could put the plain key in place of a draining one, and a dead node cannot mend that.
- The model has two paths. With three, a change of key that was lost with one connection could take effect in the midst of another path's drain. If the array then lost the draining key within a round trip, and the node died, the plain key would stand alone.
  That is from reading, and has not been shown.

## Test

`cluster/tests/simulated/failovers.rs`: `a_fence_waits_for_a_write_that_its_victim_was_draining_when_the_array_lost_the_draining_key`, and the one after it. In both, without the fix, a write lands after the fence.
`models/check-paths` has a counterexample for each, with `-DNO_KEEPING_MARK` and `-DNO_STOP_AT_NOTE`.

Both cases under "What it rests on" are open. `a_fence_waits_for_a_draining_victims_write_though_the_array_gives_the_plain_key_back` shows the first, and is expected to fail. A reset at every fence would mend it, but would
abort every node's commands at each death, and stop the farm for 3 minutes where resets are refused. That has not been tried.
**The second has no test.** It needs a change of key to be held on a lost connection until one step of another path's drain, and no such scene has been built, nor a model with three paths.

## Cost

None in the format. A node that dies or is fenced in such a drain now costs a reset, and its replay waits for the write. A drain that goes on after a new login waits for one more read, and cannot go on by a controller in standby.
