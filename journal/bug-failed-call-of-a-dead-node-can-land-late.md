# A call that had failed with its mount took effect afterwards

**Partly open.**

## How it showed

A `mv` waited at a directory's owner for a paused node. Its own node was killed, or got `umount -f`, so it failed and exited. Its successor on another node saved
and synced the target. The owner then made the rename, which replaced that file. Both ways lost it in 3 of 3 tries.

## Cause

[A killed caller](bug-killed-call-took-effect-late.md) is kept until its change is made or withdrawn. But when the connection ends, the kernel lets every caller go by itself.
After `umount -f` the node went on with their calls. An owner went on serving a dead node until the cluster had given it up.

## Fix

The end of the connection interrupts every call under way, except write-backs. And an owner makes no change for a node to which it has no connection.

## What was tried

The change can still be made until the owner has heard of either: for a message's flight, or, if the two nodes are cut off from each other, until one is fenced.
Nothing can keep the caller for that long. The kernel asks nobody after `umount -f`, and a killed node may have no watchdog.

## Test

`a_call_that_a_forced_unmount_has_failed_changes_nothing_afterwards`, in `crates/cli/tests/killing.rs`. In `crates/fs/tests/fs/owners/killing.rs`,
`a_change_is_not_made_once_the_owner_has_seen_its_asker_hang_up`; and `a_change_is_not_made_after_the_death_of_an_asker_that_was_cut_off`, which is expected to fail.

## Cost

A change whose connection is broken just as it is to be made is declined, and its asker tries again.
