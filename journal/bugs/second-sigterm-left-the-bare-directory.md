# A second SIGTERM left the bare directory

## How it showed

A node that could not leave for want of its disk was ended by a second `SIGTERM`. Its log said that calls on the mount would fail, but jobs wrote to the local disk.

## Cause

The mount was detached at the first signal.

## Fix

It is detached once the calls under way have ended and the disk has answered a read. Until then it fails every call. An outage that begins in the moment after that still finds it detached.

## Test

`a_node_that_is_ended_by_a_second_sigterm_leaves_a_mount_that_fails_calls`, in `tests/recovery/killing.rs`.
