# A new guardian waited all over again for a node whose fence had begun

## How it showed

Found by the simulator, in one seed of 150 of `so_it_does_on_lio_whose_preemption_waits_for_nothing`. A node was paused, and its fencer died in the midst of the fence. The recovery took 7.5 s, where 4.5 s is usual.

## Cause

The next guardian counts the silence from the last heartbeat that it has heard of. If it has not heard of the last one, it starts from zero and waits `--fence-after` once more, though the slot already has the first fencer's note.

## Fix

A guardian reads the slot of a ward that an earlier one has voided, once. If a fence has begun, it finishes that at once. This costs no node its mount: one that wakes reads the note, and stops.

## Test

`a_new_guardian_does_not_wait_again_for_a_node_whose_fence_has_begun`, in `crates/cluster/tests/simulated/failovers.rs`.

## Cost

One read for each void node that changes its guardian. If it finds a note, it also reads the keys and the control sectors.
While some key has no slot, as that of a tool or of a node that is just mounting, it waits the whole `--fence-after`, as it used to.

## At first it spoilt the fence of a tool that lived

Found by an independent tester who was trying to break this fix. The first guardian looked too, and took the note of `allmend fence` for a dead guardian's. If the tool was held up for 2.5 s, the guardian contested its fence.
On an array that refuses resets, the recovery then took 3 minutes. Now a guardian that has set about voiding the lease itself does not look. The test is `but_the_first_guardian_does_not_spoil_a_slow_fence_by_order`.

## So did a later guardian

If the guardian changed while the tool was held up, the new one still took the tool's note for a dead guardian's. The note does not say who wrote it.
But a tool has a key that no slot names, and a guardian has not. So a later guardian now finishes an unrecorded fence at once only if every key is accounted for. Otherwise it waits as the first would have.
This changes only when a fence is begun, and not what proves it.

`nor_does_a_later_guardian` fails without this. `but_it_takes_over_from_a_tool_that_has_died_in_its_fence` shows that the wait ends.

A tool that is still held up 1 s after the guardian's own patience has ended cannot be told from a dead one. Its fence is contested, and [needs a reset](refused-reset-stops-the-farm.md#what-is-left).
