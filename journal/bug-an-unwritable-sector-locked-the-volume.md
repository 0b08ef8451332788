# One unwritable sector locked the volume for good

## How it showed

Found by an independent tester of the operator's tools, every time.

- The disk's last block was dead. The volume worked until a repair, which set its mark, failed to write the superblock's copy, and so kept every mount out.
- The view's head or a dead node's control sector could be read and not written. Nobody could recover that node, and the repair failed too. With the view, calls on its files hung.
- A free slot's unwritable control sector failed a mount.

## Cause

The spares do not cover these sectors, and a repair moved only those that it could not *read*.

## Fix

- A repair does without the copy, and lists that as what remains.
- A repair swaps each sector of the view, each control sector and each keepers' record for itself. Those that the disk will not write get stand-ins, with their contents.
- A moved control sector goes on saying "not fenced" in its old place, to a node that was paused. So the repair sets that node's heartbeat back, which [stops it](bug-a-disk-was-put-back-under-a-live-node.md). So does a later tenant's heartbeat.
- A mount passes over a free slot that it cannot claim.
- A node that has failed for 45 s to write the view stops and names the repair, as it does if it cannot read it.

## Test

`crates/fsck/tests/damage/write_errors.rs`. In `crates/cluster/tests/simulated`: `nor_if_its_control_sector_cannot_take_the_repairs_note`, `so_is_a_free_slot_whose_control_sector_cannot_be_written` and
`a_node_that_has_long_been_unable_to_write_the_view_stops_and_names_the_cure`.

## Cost

A repair writes each of those sectors once.

## What is left

Like an unreadable one, such a sector is moved only while nobody has the volume mounted: every node would have to agree on its new place, and the view is how they agree.
Until then, what a dead node held stays locked. Moving one under mounted nodes has not been tried. `a_node_whose_control_sector_cannot_be_written_is_recovered` is expected to fail.
