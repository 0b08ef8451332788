# Every successor panicked over a descriptor that it was to discard

Found by two testers (models).

## How it showed

"RefCell already borrowed" in five successors in a row, and then a dead mount. It took an upgrade while a read-ahead outlasted a `close`, or a job that was killed while the mount had no node.
The takeover that ended the mount could come much later, once that file had been deleted. And the `fcntl` lock of a process that was killed during an upgrade stayed for as long as another had its descriptor.

## Cause

The loop that discards recorded descriptors kept the table borrowed, so that branch had never worked. No test reached it. Records were left for it in three ways.

- Linux 7.3 names a thread in a `RELEASE`: whichever has dropped the last reference. After a read-ahead that is the node's own, so the release was taken for one of the node's calls. Linux 6.18 names none.
- A successor that had not joined failed the `RELEASE` of a killed thread, and forgot it.
- It did the same with a killed thread's `OPEN`, which the last node had recorded, and with its `FLUSH`, which should have ended its locks. So did a node that had handed over.

## Fix

A program's release has no sender, from the moment that it is parsed. So nothing judges it by its thread. Whoever fails a call while no node serves leaves its meaning in the tables (`succession/dismissed.rs`).
A record that an older release has leaked is discarded.

## Test

`tests/rejoining/descriptors.rs`, and `only_the_release_of_the_nodes_own_descriptor_has_a_sender`.
