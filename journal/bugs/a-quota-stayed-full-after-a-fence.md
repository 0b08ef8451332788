# For a minute after a fence, deleting made no room under a quota

## Cause

After the fence of a node that rejoins, [no orphan is freed](../decisions/successors-locks.md) for 60 s that it can have heard of. A shortage of the volume's space ended that early. Quotas were built beside this, and a full one did not.
So jobs on healthy nodes got `EDQUOT` in a tree that they had just cleared. It was found by reading, since no test had used the two together.

## Fix

A spared orphan goes on counting as about to be freed. A node that runs short of that quota has it hurried, as before, and that now ends the sparing. A file that is known to have been open stays, as any open file does.

## Test

`tests/rejoining/quotas.rs`.
