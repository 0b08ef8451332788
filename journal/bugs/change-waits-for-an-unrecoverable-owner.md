# A change waited for a dead owner that could not be recovered

## How it showed

By reading. A directory's owner died with another node's `create` under way, and the disk could not read its control sector. Calls that came later failed after 30 s. This one waited until the sector read again.

## Cause

A call to a node ends only once that node is expired or gone, and its fence could not be recorded.

## Fix

Once the recovery is reported as blocked, the asker withdraws the request, as for a killed caller. The owner has not been fenced and may come back, but it can no longer decide for the change.
The call fails with `EIO`, and the change may or may not have been made. Its link stays prepared until the directory can be read again.

## Test

`a_change_ends_though_its_owner_has_died_and_cannot_be_recovered`, in `crates/fs/tests/fs/owners/deaths.rs`. With an owner of an earlier release the call still waits.
