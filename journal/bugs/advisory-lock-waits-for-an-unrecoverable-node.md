# A request for an advisory lock waited for a dead node whose fence could not be recorded

## How it showed

By reading, and then in the simulator. A node dies with a `flock`, and the disk cannot read its control sector. Another node's request for that lock, which was not to wait,
has no answer after five minutes. Other calls that need the dead node [fail after 30 s](unreadable-journal-holds-calls-for-ever.md).

## Cause

`survey`, in `fs/src/advisory/mod.rs`, asks every node that has locks on the file. The question ends when that node answers or is known to be fenced, and the fence is recorded in the
sector that cannot be read. Nothing there looked for a `Blockage`. Nor did `wait_there`, for a caller that is already in the dead node's line.

## Fix

The lock must not be granted, since its holder is not known to be fenced. Both waits end in `EIO` once the recovery is reported as blocked (`Fs::unless_unrecoverable`). That report no longer stands if the node clears itself after all.

## Test

`a_request_for_a_dead_nodes_advisory_lock_ends_though_its_slot_cannot_be_read` and `a_waiter_in_a_dead_nodes_line_is_answered_though_its_slot_cannot_be_read`, in `crates/fs/tests/fs/read_errors.rs`.
