# Ctrl-C of `allmend up` left a node that was mounted by hand without its disk

## How it showed
The welcome suggests killing a node and mounting it again. After that, Ctrl-C left the new node waiting for its disk for ever, with all that it had not committed.
The next `scripts/run` hung without a word.

## Cause
`up` stopped only its own children before the disk. Both when it stops and when it starts, it asks each mount whether it is dead, and a node without a disk does not answer.

## Fix
`up` finds every `allmend mount` of its disk on this machine, and has it leave before the disk stops. If `up` was killed and such a node is left, the next run says which process to end.

## Test
`up_has_a_node_that_was_mounted_by_hand_leave_before_its_disk_goes` and `up_names_a_node_that_has_outlived_its_disk_and_does_not_wait_for_it`, in `tests/commands/mounting.rs`.
