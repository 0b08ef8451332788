# A journal that could not be replayed held calls for ever

## How it showed

`docs/recovery.md` listed it as a limit, against the promise that no survivor hangs.

## Cause

The dead node's locks are withheld until its journal is replayed, and the replay is tried for ever.

## Fix

No right answer can be given, since confirmed changes lie in the unread sectors. A recoverer that has failed for 30 s tells the members (`cluster/src/blockage.rs`), and
calls that wait for the dead node's locks then fail with `EIO` (`fs/src/blocked.rs`). So do those that find the volume full, since its pool cannot be counted.
The replay is still tried, and all works again once it succeeds.

## Test

`a_call_ends_though_a_dead_nodes_journal_cannot_be_read` and `only_the_calls_that_need_an_unrecoverable_node_fail_and_only_until_it_is_recovered`; for changes of names and a full volume,
`changes_behind_an_unrecoverable_node_end_and_leave_the_volume_sound`.

## Cost

A fault that lasts over 30 s fails the calls that it used to delay. One new message, in version 5 of the protocol.
