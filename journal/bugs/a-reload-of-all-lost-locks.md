# A reload of all nodes lost the locks of the last

Found by a tester (a model).

## How it showed

Two or three nodes were reloaded together, and only one had anything open. Each reload succeeded, but its job lost its lock and was barred.

## Cause

An idle node left with no trustee. The busy one then found itself alone, and its successor took the others' return for a stranger's visit.

## Fix

Every node that is upgraded takes trustees. Those do not go before its successor has come, so they are never alone by its doing. An idle node of 0.2.0 still takes none: reload those one at a time.

## Test

`a_node_keeps_its_locks_if_an_idle_one_is_upgraded_just_before_it`.

## A trustee took itself for alone

Found by the simulator, when a change to `mkfs` shifted the timing of `all_nodes_can_be_upgraded_at_once`. Of two nodes, the second was still looking for a trustee when the first left. It counted itself alone, then waited
for the first one's successor, and its own took that for a stranger. A node that holds a trust now goes on looking.
