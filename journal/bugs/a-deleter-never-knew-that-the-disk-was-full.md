# Deleting from an idle node did not end `ENOSPC` on a full thin disk

## How it showed

Found by an independent tester of the core. One node filled the storage, and the file was deleted from another. The first went on refusing all new work for 14 s, and for good with `--unmap-rate 0`.

## Cause

A node unmaps at once only while it finds the disk full, and it learnt that only from a refused write. The deleter's few commits found room, so it kept the freed blocks mapped for the usual period.

## Fix

A node that finds the disk full tells the others twice a second, unless one of them has just done so. They unmap what they free for the next 3 s (`fs/src/space/thin.rs`).
They refuse no work on hearsay, and do not pass it on: two nodes would keep each other in that state for ever.

## Test

`a_deletion_makes_room_at_once_though_its_node_has_never_found_the_disk_full`, in `fs/tests/fs/thin_and_full.rs`.

## Cost

A new message in version 8 of the protocol. A node of an earlier release is not told.
