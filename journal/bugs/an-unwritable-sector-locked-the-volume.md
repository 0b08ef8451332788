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

## Moving a control sector that still reads was tried, and undone

In its old place the sector says "not fenced" for ever, so the repair also set the node's heartbeat back, which [stops it](a-disk-was-put-back-under-a-live-node.md).
The same tester showed that this lost confirmed data. A paused node that was short of a path woke, registered again and overwrote synced files, if its heartbeat sector was bad too, or if it ran an earlier release, which does not look there.
A node could check the superblock for a move, but those of earlier releases would not. A locked volume is the lesser harm, so on a volume that they may use the repair fails, and replays nothing of that node.

A paused `fsck` goes by the view's head in the same way (found by the author, in reading). So a head that reads and gives the volume to a tool is not moved either.

`but_it_replays_no_node_whose_control_sector_shows_no_fence` and `nor_does_it_move_a_head_that_gives_the_volume_to_another_tool` guard this.

Another independent tester found that the undoing went too far: a *free* slot's unwritable sector then failed every repair of the view, and left the mark. The repair now goes on if it has nothing to change there
(`a_free_slots_control_sector_that_cannot_be_written_does_not_stop_the_repair_of_the_view`).

## With the feature `sector-bypass`

The feature keeps those releases out, which allows two things.

**A repair moves any such sector.** Whoever goes by a control sector or the view's head now also reads the superblock at each login, and takes a move of either for its fence. To register again it needs a clear "no fence"
from all three: the first attempt lost data because a second bad sector counted as consent. After the move the repair fences everybody once more.

**Mounted nodes recover the dead one through the view** (`cluster/src/liveness/bypass.rs`). The designs, of which only the last was built:

| Where the fence and the slot lock go | For | Against |
|---|---|---|
| Two copies of each control sector, both written | The obvious one. | Two compare-and-writes are not atomic, so two recoverers can each win one. Every fence pays for both. |
| A second sector for each slot, used once the first fails | No cost in writes. | Everybody must read it to know that it is unused. So one more unreadable sector would stop a recovery. The tables have room for that only up to 256 slots. |
| One table that forwards to stand-ins | Works for any number of slots. | One more sector without which nothing goes on. |
| The view's head | Everybody needs it anyway, and it is ordered by compare-and-write. | Little room: eight slots, and only for the end of their present tenant. |

A bad sector may take a write now and then, so a recoverer may get the slot lock there while another has it in the view. Hence one more read of the head after each write that leaves a tenant fenced.
For the same reason no fencer through a bypass is sure to be the only one, and its proof is a reset. An array that refuses resets would so turn a passing fault into a lasting one, which is why a reset is tried first.

| From the kill until all see the node gone: mean of 41 simulated runs, with a latency of 1 ms | |
|---|--:|
| without those two reads | 660.5 ms |
| with them | 660.6 ms |
| through a bypass | 4,026 ms |

The reads fall into the wait for the lease. Of the bypass's time, 2 s are patience with the sector, and 1 s the wait for another fencer's record.

`crates/cluster/tests/simulated/unwritable.rs` has the tests. Each guard was taken out in turn:

| Taken out | Tests that fail |
|---|--:|
| the read of the head after a write | 1 |
| the tenant's look at the head | 2 |
| the look at the superblock | 3 |
| the trial reset | 1 |

## What is left

The view's own sectors are moved only while nobody has the volume mounted: every node would have to agree on the new place, and the view is how they agree. A second head would have to be read for every lease. That has not been tried.

An unreadable control sector is not bypassed, since it has the key to be fenced, and perhaps a slot lock.
