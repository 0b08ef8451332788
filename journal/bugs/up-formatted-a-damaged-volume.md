# `up` formatted a damaged volume

**Fixed.**

## How it showed

An independent tester saw it in the code. With sector 0 zeroed, `allmend up --size` with a larger size made a new volume over the old one. So did `mkfs` without `--force` on an enlarged disk.

## Cause

A volume was known by its superblock, or by the copy in the disk's last block. On an enlarged disk the copy is elsewhere.

## Fix

A disk also counts as occupied if a control sector or the first ledger shows that a node has mounted it. Those have fixed places. A `mkfs` that was cut short leaves them unused, so it can still be repeated without `--force`.

## Test

`up_does_not_format_a_volume_that_has_lost_its_start_on_a_disk_that_it_enlarges` in `tests/commands/mounting.rs`.

## Cost

A disk whose two ends were wiped by hand now takes `--force`.
