# A fenced node could not hear of its fence

## How it showed

In [two seeds of the simulator](../checks/runs-after-4eb8f01.md#the-simulator) the disk restarted and then refused a fenced node's logins. Calls on that node hung for good.

## Cause

Only the disk told a node of its fence, by refusing a write or by a sector that it read.

## Fix

A node that has been without the disk for two seconds asks a peer, as a visitor, whether the view still has it (`cluster/src/detection/hearsay.rs`). It keeps the addresses of three in hand, since it can read none by then.

The recoverer could have told it unasked. But a copy of the disk has the same secret and names the same nodes, so an `fsck` of a snapshot would have stopped the live farm. The node believes only a peer whose key its own disk has named.

At first it asked as soon as it woke from a pause, and a peer's "fenced" came before the disk's "the reservation is lost". The disk now gets a second to speak first.

That left a node that is alone, or all of whose known peers have been replaced, as in seed 8002217 of `da52e03c`. But the array refuses only the session that the fencer has taken over.
So a node that has had no path for 4 to 8 s opens a new session, and reads its control sector there (`detection/locked_out.rs`).

To stop after some time of refused logins was weighed. But an array that is restarting refuses them too, and that must cost no mount.
If the array shuts out the whole machine, and no peer is known, nothing can tell the node of its fence, and it waits as for any disk that is away.

## Test

`a_fenced_node_that_cannot_reach_the_disk_hears_of_it_from_its_peers` and `a_fenced_node_whose_name_the_array_refuses_and_whose_peers_are_gone_stops`, in `crates/cluster/tests/simulated/fencers.rs`.
