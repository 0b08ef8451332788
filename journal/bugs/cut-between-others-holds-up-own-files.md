# A cut between two other nodes held up `unlink` in a node's own directory

## How it showed

In 7 of 40 cuts between two nodes, a third waited from 2.5 to 3.2 s to delete a file of its own, which neither of the two had touched.

## Cause

A file that has been idle for 2 s has its lock downgraded, so deleting it takes a grant. A grant passes through three keepers. If two of them are cut off from each other, it waited for the survey's verdict.
Both answer the requester, so neither is suspected, and a node stepped back from keeping only if it reached fewer than half of the others.

## Fix

Of two nodes whose reports show that each reaches all but the other, the one that the verdict would evict steps back at once. That moves its partitions, which is safe at any time. The wait is now 0.9 s in the simulator. On real mounts the longest in 16 cuts was 1.07 s.

With several cuts at once among nodes that each reach most others, grants still wait for the verdict.

## Test

`a_cut_between_two_other_nodes_holds_up_a_nodes_own_files_only_until_it_is_noticed`, in `fs/tests/fs/silent_nodes.rs`.

## Cost

If the cut heals before the verdict, one of the two has been a suspect meanwhile, and its partitions have moved twice.
