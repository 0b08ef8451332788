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
- A repair swaps each sector of the view and each keepers' record for itself. Those that the disk will not write get stand-ins, with their contents.
- A mount passes over a free slot that it cannot claim.
- A node that has failed for 45 s to write the view stops and names the repair, as it does if it cannot read it.

## Test

`crates/fsck/tests/damage/write_errors.rs`. In `crates/cluster/tests/simulated`: `so_is_a_free_slot_whose_control_sector_cannot_be_written` and
`a_node_that_has_long_been_unable_to_write_the_view_stops_and_names_the_cure`.

## Short faults added up

Found by an independent tester who was trying to break this fix. Four faults of 1 s, with 16 s of sound disk between them, stopped a healthy node.
The count towards 45 s was cleared only by a new view, and an edit that is no longer wanted makes none. Now a failure that comes over 3 s after the last begins a new count.
The test is `short_spells_in_which_the_view_cannot_be_written_do_not_add_up`.

## Cost

A repair writes each of those sectors once.

## What is left

Like an unreadable one, such a sector is moved only while nobody has the volume mounted: every node would have to agree on its new place, and the view is how they agree.
Until then, what a dead node held stays locked. Moving one under mounted nodes has not been tried. `a_node_whose_control_sector_cannot_be_written_is_recovered` is expected to fail.

### Moving a control sector that still reads was tried, and undone

In its old place the sector says "not fenced" for ever, so the repair also set the node's heartbeat back, which [stops it](a-disk-was-put-back-under-a-live-node.md).
The same tester showed that this lost confirmed data. A paused node that was short of a path woke, registered again and overwrote synced files, if its heartbeat sector was bad too, or if it ran an earlier release, which does not look there.
A node could check the superblock for a move, but those of earlier releases would not. A locked volume is the lesser harm, so the repair fails again, and replays nothing of that node.

A paused `fsck` goes by the view's head in the same way (found by the author, in reading). So a head that reads and gives the volume to a tool is not moved either.

`but_it_replays_no_node_whose_control_sector_shows_no_fence` and `nor_does_it_move_a_head_that_gives_the_volume_to_another_tool` guard this.
`a_repair_gets_back_a_volume_whose_dead_nodes_control_sector_cannot_be_written` is expected to fail.

Another independent tester found that the undoing went too far: a *free* slot's unwritable sector then failed every repair of the view, and left the mark. The repair now goes on if it has nothing to change there
(`a_free_slots_control_sector_that_cannot_be_written_does_not_stop_the_repair_of_the_view`).
