# A node that was short of a path wrote under a repair, and onto a new volume

## How it showed

In the simulator, a node drained one of its two paths and was then paused. `fsck --repair` found the view damaged and preempted every key. The node woke, registered again, and wrote.
It did the same after `mkfs --force` had replaced a volume whose superblock was damaged by one with fewer slots, and there nothing would have stopped it soon.

## Cause

[A node that loses its last registration](last-registration-is-taken-for-a-fence.md) goes on if its control sector shows no fence. That is safe only if whoever preempts a tenant has changed that sector.
A repair changed it only later, and `mkfs` only if the new volume had that slot.

## Fix

A repair leaves a fencer's note in each slot that is taken, before it preempts. `mkfs` overwrites every control sector that an earlier volume has written: their table has the same place on all.

## Test

`cluster/tests/simulated/key_comes_back.rs`: `a_node_that_is_short_of_a_path_writes_nothing_to_a_new_volume_with_fewer_slots`, and the one after it.
