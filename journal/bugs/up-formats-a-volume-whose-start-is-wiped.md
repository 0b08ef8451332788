# `up` formats a volume whose first 4 MiB are zeroed, if it enlarges the disk

**Fixed.**

## How it showed

Found by an independent tester. The first 4 MiB of a volume of 1 GiB were zeroed. `allmend up --size 2G` then made a new volume without a word. With the old size it refuses.

## Cause

On an enlarged disk the superblock's copy is not in the last block. [The other marks of a volume](up-formatted-a-damaged-volume.md) all lie at its start.

## Fix

`up` keeps a file, `formatted`, beside its disk, and formats no disk for which that is there. A new disk clears it. A directory of an earlier release gets it at its next sound start.

## Test

`up_does_not_format_a_disk_that_its_nodes_have_used_however_much_of_it_is_wiped`, in `cli/tests/mounting.rs`.
