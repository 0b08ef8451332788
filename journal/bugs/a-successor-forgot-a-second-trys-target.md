# A successor sent a rename back a second time

Found by `a_rename_of_a_directory_to_another_parent`, in `tools/sim/tests/every_step.rs`, once another change had shifted its trace. A rename onto a directory said `ESTALE` after two kills.

## Cause

A rename that could have the kernel mark a living directory dead is sent back, and its second try finds a private inode under the target's name. The tables told a successor which threads were in a second try, but not that name.
So if the node died amid that try's lookups, the successor gave the shared inode, and had to send the rename back again. The kernel makes no third try.

## Fix

A second note has the ending of each such name. Older releases ignore it. It costs a write to memory for each request of a second try.

## Test

That one, which failed in the same step until then. It meets the step by the clock, so another trace can miss it.
