# A node that knew of its fence did not stop until it had the disk back

## How it showed
Seed 61201839 of `--syscalls`, on `e2fdc14`: a `chmod` gave `EIO` on a node that had been fenced, and that did not stop within a heartbeat's interval. Its last controller had died 5 ms after the call.
It stopped 0.2 s later, when that was back. Had it stayed away, the node would not have exited, and so would not have been mounted again.

## Cause
A node stops when its heartbeat is refused. This one's was, at once, since the initiator already knew of the fence. But each heartbeat goes together with a read of the view, and the
node looked at neither result until it had both. The read waited for a path.

## Fix
The refusal stops the node, whatever becomes of the read (`keep_beating`). The simulator's limit is as it was.

The seed then failed at a later call, by a fault of the simulator. A store got `SIGBUS` on that node between the fence and the heartbeat, and the check took that for the end of the file.
`SIGBUS` is a mapping's `EIO`, so it now gets [the same time to stop](the-simulator-blamed-a-fenced-node-for-eio.md), but only on a node that the disk has no registration of. If the node does not stop, it is still judged as the end.

## Test
`a_node_that_has_learnt_of_its_fence_stops_though_it_then_loses_the_disk`, in `crates/cluster/tests/simulated/failovers.rs`.

## Cost
None.
