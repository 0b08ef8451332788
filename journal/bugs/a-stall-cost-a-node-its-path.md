# A node's own stall cost it its path, and then its place

Found by [an hour of `farm` on a starved machine](../checks/an-hour-on-a-starved-machine.md).

## How it showed

When 64 nodes on eight cores were unmounted together, they stood still for 2 to 18 s again and again. They dropped their paths to the disk 191 times, and a new login took up to 23 s. Ten were fenced.

The simulator repeats it with three of six nodes, which stand still for 2 to 4 s and then run for two and a half round trips. All three were fenced.

## Causes

1. **A pause of 2 s ended the connection,** only so that the new login would look for the reservation. A login takes many round trips in a row, and the next stall ended it again.
2. **A pause of 0.6 s began a new epoch,** as if the disk had lost its cache. What must be durable is read and then flushed in one epoch, so a starved node read the view again and again. Its next heartbeat waited for that.

The second showed only once the first was fixed: the test's three nodes were still fenced.

Why the nodes stood still was traced only in part. With three nodes, leaving took 0.6 s of a processor for a cache of 840 MB, mostly to give up its locks and to free it. For 64 on eight cores that alone is 5 s.

## Fix

- After a long pause the old connection reads the reservation, in the same round trip as [the witnesses](fenced-node-writes-with-its-old-key.md). It carries nothing until then. If the reservation is not shown, a new login follows, as before.
- The connection still ends if a write is only partly sent, since its rest could not wait for that. So does that of a tool which has no witnesses.
- A path that waits only for its vetting ends no epoch. With several paths a flush waits for those, and ends the epoch if it must pass one by.

## Tests

| In `cluster/tests/simulated` | Fails without |
|---|---|
| `slowness::nodes_that_keep_standing_still_for_seconds_keep_their_paths_and_their_places` | either fix |
| `lost_reservation::a_node_that_was_paused_when_the_reservation_went_writes_nothing` | the reading of the reservation |

`a_stall_in_the_middle_of_a_login_does_not_make_it_begin_again` had counted on a pause for its login. It now restarts the disk, and still fails without its own fix.

## Cost

A node no longer holds its watch clock for a second after a pause of its own of under 2 s. That had been a side effect of the new epoch. With several paths, a flush after a pause waits for the slowest one's vetting.

## What is left

A node that never runs for a whole round trip [still writes nothing](a-slow-node-never-beat-again.md#what-is-left), and is fenced. So the simulated crowd on processors that are 30 times too slow gains nothing:
over nine seeds it lost 268 nodes, against 254. Neither the old epoch nor the old hold of the watch clock changes that (258 and 265).
