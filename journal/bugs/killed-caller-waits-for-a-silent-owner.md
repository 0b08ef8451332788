# A killed caller waited for a silent owner

## How it showed

A job was killed while its `create`, `link`, `unlink` or `rename` was with a directory's owner that was paused or unreachable. It should end within a second.
It ended when that node answered or was fenced.

## Cause

The request could already be in the owner's socket, and only the owner's word could say that it would not
[land after a successor's change](killed-call-took-effect-late.md).

## Fix

An owner [makes sure that the caller still waits](failed-call-of-a-dead-node-can-land-late.md), so the asker knows by itself when it is too late for that:
at once for a forwarded call, and after at most 0.41 s for an update. An owner may be paused between that check and its commit. But it has the locks
meanwhile, so the successor waits for it and finds the outcome.

## Test

`a_killed_caller_ends_within_a_second_though_the_owner_is_paused` and `what_a_successor_finds_stays_so_however_late_the_killed_callers_request_arrives`, in `crates/fs/tests/fs/owners/killing.rs`.

## Cost

None of its own. A caller still waits for a silent owner of an earlier release.
