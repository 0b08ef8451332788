# The rename of a directory said `ESTALE` at a takeover

Found by the simulator's `every_step`, when it killed a node and its successor at the same step.

## Cause

A rename gives the new name to its inode in the tables before its commit. If that never lands, the successor makes the rename afresh, and finds the source itself under the target's name.
It took that for a directory which the kernel would mark dead, and sent the call back. The kernel tries only twice, so one kill was enough if the call was in its second try already.

## Fix

The tables list the directories that each unanswered rename has changed, the source first. The successor takes the rest of that list for what the kernel has under the target (`replaced_on_record`).

## Test

`a_rename_of_a_directory_within_its_parent` and `a_rename_of_a_directory_to_another_parent`, in `tools/sim/tests/every_step.rs`.
