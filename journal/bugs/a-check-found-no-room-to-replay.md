# A check found no room to replay

**Fixed.**

## How it showed

In the simulation's seed 91001924 a thin disk filled and all four nodes were killed. `fsck` recovered three, and failed on the fourth for want of storage.

## Cause

A replay on a full disk unmaps the dead node's reserve, and that was too little. Mounted nodes then share theirs. In `fsck` nobody did, though the closed journals still had storage.

## Fix

`fsck` then unmaps the closed journals, but for the copies of their heads, and replays again. A mount [does the same](a-mount-finds-no-room-to-replay.md).

## Test

`a_check_replays_with_the_storage_of_closed_journals_if_the_dead_nodes_reserve_is_too_little` in `crates/fs/tests/fs/thin_and_full.rs`.
