# A repair went by the superblock of a former volume

## How it showed

By reading, and then in the test. A volume's superblock had a stand-in. The `mkfs` of an earlier release made a new volume on that disk, and sector 0 became unreadable again.
`fsck --repair` then removed every file, and overwrote the last copy of the volume's keys.

## Cause

An earlier release does not blank the stand-in, and the repair believed whichever it found.

## Fix

A stand-in counts for nothing if the first control sector is another volume's. The repair then goes by the copy at the disk's end, and writes a new stand-in.

## Test

`a_repair_does_not_go_by_the_stand_in_of_the_volume_that_the_disk_held_before`, in `crates/fsck/tests/damage/read_errors.rs`.
