# A node whose turns came 0.6 s apart never beat again

Found by the simulator's sweep.

## How it showed

On processors that were 30 times too slow, half of 128 nodes were fenced. They answered their peers and had a path to the disk, but wrote no heartbeat for 20 s.

## Cause

After a pause of 0.6 s a path [is vetted](fenced-node-writes-with-its-old-key.md) before it carries anything. That takes a round trip, so the answer came in the next turn, which counted as the next pause.

## Fix

The first pause is dealt with as before. If the next comes before the path has carried anything, the path is *outrun* (`iscsi/src/vetting.rs`). It then carries urgent reads and flushes, and the heartbeat's swap.

- A fenced node may read in any case.
- The swap compares against the node's own last heartbeat. So it cannot land on the slot's next tenant, or on another volume.
- It succeeds only when the witnesses have been read after it. A fencer writes its note first, so a heartbeat that lands after a fence gives no lease.
- Nothing else is written, and a new login is vetted in full. On LIO a swap is not atomic, so the heartbeat waits there too.
- **It lasts for 6 s.** The node then falls silent, and is fenced like any other.

The first form had no such end. A tester (a model) had three of six nodes run for 4 ms in each 0.7 s. They beat for ever and could hand over nothing, and as their own strain they were never fenced for lagging.
A healthy node's `stat` hung, where it had taken 4 s. It now takes 24 s.

## What else was tried

| Option | Why not |
|---|---|
| Vet only after 2 s | It ends the false fences, but a fenced node could write data after a shorter pause. |
| The connection yields once, to line up right behind its vetting | It halves the gap on a busy thread, and that crowd lost 202 nodes, against 280. Beside the unbounded fix it gained nothing, and was taken out. Beside the bounded one it was not tried. |
| Beat for as long as nobody waits | That crowd would lose 3 nodes, not 232. But the cluster knows who is awaited only among the void, and such a node need not even be suspected. Not built. |
| Send one write at a time, and count on a unit attention | Not every target gives one. Not built. |
| Vet only when the stated lease is out | A suspect states no long lease, and the replay does not wait for it. Not built. |

## Cost

If an array forgets a fence without ending the session, an outrun node can write its own heartbeat sector once more. Under strain it keeps its locks for up to 26 s.

## What is left

A node that is outrun for longer still writes nothing, and is fenced. So that crowd loses about as many as before.

Turns that were 2 s apart each caused a new login, [which got real nodes fenced](a-stall-cost-a-node-its-path.md). In 37 of 191 cases that login was given up after 2.5 s, and begun again.
That time is now waited in ten parts, so a stall uses up only one (`a_stall_in_the_middle_of_a_login_does_not_make_it_begin_again`).

## Tests

`a_node_that_never_runs_for_a_whole_round_trip_goes_on_beating_for_a_while` and the two after it, in `cluster/tests/simulated/key_comes_back.rs`.
