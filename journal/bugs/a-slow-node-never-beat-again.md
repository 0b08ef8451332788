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

## What else was tried

| Option | Why not |
|---|---|
| Vet only after 2 s | It ends the false fences, but a fenced node could write data after a shorter pause. |
| Send one write at a time, and count on a unit attention | Not every target gives one. Not built. |
| Vet only when the stated lease is out | A suspect states no long lease, and the replay does not wait for it. Not built. |

## Cost

If an array forgets a fence without ending the session, an outrun node can write its own heartbeat sector once more. An outrun node keeps its locks for as long as the strain lasts. In calm it is fenced for lagging.

## What is left

Turns that are 2 s apart each cause a new login, and that takes several turns.

## Tests

`a_node_that_never_runs_for_a_whole_round_trip_goes_on_beating` and the one after it, in `cluster/tests/simulated/key_comes_back.rs`.
