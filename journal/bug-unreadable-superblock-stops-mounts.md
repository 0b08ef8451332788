# No node can mount while the disk cannot read sector 0

**Open.**

## How it showed

By reading. Sector 0 holds the superblock. If it stays unreadable even once `fsck --repair` has rewritten it, the repair says so and ends with status 4, and every mount fails.
Nothing is lost: all is there once the sector reads again, or on a copy of the volume after a repair.

## Cause

A mount reads no other copy, and this is the one sector that nothing can point away from.

## What was tried

Other coordinating sectors are moved, and the superblock lists where to. A mount could go by the copy at the disk's end, as `fsck` does. That has not been built: the copy lacks the mark
of an unfinished repair, and is ahead of sector 0 during a growth, so a mount that trusted it could use a half-repaired or half-grown volume.

## Test

`a_repair_gets_the_volume_back_though_the_first_sector_stays_unreadable`, in `crates/fsck/tests/damage/read_errors.rs`, is expected to fail.
