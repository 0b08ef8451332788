# Without a superblock, `mkfs --force` missed a mounted node, and took a stranger for one

## How it showed

By reading, and then in the simulator. A repair had moved a node's control sector, the superblock was lost, and the node was waiting for the disk: `mkfs --force` wiped the volume.
And it refused for good if any program listened where a dead node had.

## Cause

Only the superblock says which sectors were moved, and it has the secret with which a node is called.

## Fix

The stand-ins have the same place on every volume, so `mkfs` looks for control sectors in all of them, and blanks them afterwards. It takes the secret from the superblock's copy.
Without that too, a listener counts only if it greets with the node's slot and generation.

## Test

`a_node_whose_control_sector_was_moved_is_found_without_a_superblock` and `a_stranger_on_a_dead_nodes_port_is_not_taken_for_that_node`, in `fs/tests/fs/formatting.rs`.

## Cost

A paused node on such a disk no longer counts as mounted for ever. It gets the time that it was mounted with, as on a sound volume.
