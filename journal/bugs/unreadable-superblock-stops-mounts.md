# No node could mount while the disk could not read sector 0

## How it showed

By reading. If sector 0 stayed unreadable even once `fsck --repair` had rewritten it, the repair ended with status 4, and every mount failed. Nothing was lost.

## Cause

A mount read no other copy, and this is the one sector that nothing can point away from.

## Fix

The repair gives the superblock a stand-in, at a fixed place (`format/src/moved.rs`). Whoever cannot read sector 0 looks there. Both are written from then on, the stand-in first.

The copy at the disk's end would not do. It lacks the mark of an unfinished repair, is ahead during a growth, and cannot be found once the disk has been enlarged.

## Test

`a_repair_gets_the_volume_back_though_the_first_sector_stays_unreadable` and the test after it, in `fsck/tests/damage/read_errors.rs`.

## Cost

Bit 1 of the incompatible features, on a volume so repaired. A disk that refuses writes to sector 0 too must still be replaced.
