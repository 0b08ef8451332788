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

## Two more ways, found in reading

**A change of key that comes late.** With three paths, one connection is lost with a change to the plain key. That takes effect while a drain on the second path waits for a write on the third.
If the array then loses the draining key and the node dies, the plain key stands alone. The window is as long as the write is held.

Such a change is conditional on the key that it starts from. So a drain now preempts that key first, and only then the plain one. The change has then either failed, or its result goes with the second preemption.

**An older key that comes back.** A controller restarts from an older copy of its registrations, and puts the plain key in place of a dead node's draining one. The list is then the same as after a drain that has ended.
A mark on the volume would tell the two apart, but changes the format. A reset at every fence would abort every node's commands at each death.

So a fencer resets the unit only for a key that is *suspect* (`iscsi/src/suspects.rs`). A key that is on every path is not, since its preemption waits for them all. Nor is one at a controller where the fencer
has been logged in, without a break, since a list showed that key on every path or on none. A restart would have ended that login.

## What it rests on

An array that gives a path an older key back must end that controller's sessions as it does so, and must allow a reset. **Otherwise the write can still land late.**

- To notice a key that comes back under a standing login, a fencer would have to reset at every death in a failover. A node that waits for a held write of its own could then recover nobody.
- If the reset is refused, the fence goes on at once. Waiting instead would stop the farm for 3 minutes at deaths in a failover, on every array that refuses resets, though it keeps its registrations well.

A fencer takes every node to have as many paths as itself, so give all of them the same portals. It learns of a restart when its connection breaks or a ping goes unanswered.
The model has two paths and gives no key back, so both rules rest on argument and on the simulator.

## Test

All are in `cluster/tests/simulated/failovers.rs`. In each, without its fix, a write lands after the fence.

- `a_fence_waits_for_a_write_that_its_victim_was_draining_when_the_array_lost_the_draining_key`, and the one after it. `tools/models/check-paths` has a counterexample for each, with `-DNO_KEEPING_MARK` and `-DNO_STOP_AT_NOTE`.
- `a_change_of_key_that_was_lost_with_its_connection_does_not_bring_the_plain_key_back`.
- `a_fence_waits_for_a_draining_victims_write_though_the_array_gives_the_plain_key_back`, and the one after it.

`so_does_a_fence_on_such_an_array_if_it_refuses_resets_too` and the one after it showed what was left, until [the mark](#the-mark).

## Cost

None in the format. A node that dies or is fenced in such a drain now costs a reset, and its replay waits for the write. A drain that goes on after a new login waits for one more read, and cannot go on by a controller in standby.

With several paths, a mount and a fence each list the keys once more. A dead node that lacks a path costs a reset if its fencer has logged in since it lost that path, as a later mount or `allmend fence` has.
Its replay then waits for every write that the array holds. A portal group that no node can reach counts as such a path. A fencer of an older release makes no such check.
A second tester held a bystander's write for 45 s, and such a recovery took 40 s where it had taken one. The check stays, since the write that it guards against would damage the volume unseen.

## The mark

The suspects were a guess, which could be wrong both ways: a late write where the array ended no session or refused the reset, and a needless reset that waited for a bystander. With the feature `drain-marks` the victim says it.
It writes "draining" in its control sector before a drain's first command, and takes that away when nothing is in doubt (`iscsi/src/drain_mark.rs`). A fencer reads the mark in the compare-and-write that leaves its note.
It demands a reset if the mark is set, and asks nothing about suspects. Those remain for a victim whose sector has no mark at all.

`paths.pml` came first, with an array that may put the plain key back at any step. It holds over 15.4 million states, and has a counterexample for each of these:

| Taken out | What happens |
|---|---|
| The mark | The late write above. |
| The look for a note while marking | The fencer has read "not draining", and the drain begins afterwards. |
| The count | As a flag, a clearing write that was lost with its connection lands during the next drain. So the mark is a count, odd while draining. |
| Keeping it while a write is in doubt | A drain that was cut short looks as if it had ended. |

The mark is not written through the ordinary queue. There it could itself come to be in doubt, and wait for the drain that waits for it. The registrar sends it on the path that is about to drain.

A first version had each mount write "not draining" after its claim. The claim now says so itself, so a mount sends no more than before. A drain costs two reads and two writes more, of which its callers wait for one each.
While the control sector cannot be written the drain waits, and a path in standby cannot begin one. To go on without the mark would be to give the fencer a wrong answer.

The two tests that were expected to fail now pass. `a_fence_while_a_controller_is_away_waits_for_no_bystanders_write` has the bystander.

## Since then

The suspects [have gone](a-timeout-passed-for-proof-that-a-write-had-ended.md). A victim that keeps no mark and lacks a path always costs a reset.
