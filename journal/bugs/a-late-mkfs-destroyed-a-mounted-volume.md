# A `mkfs` that was late destroyed a mounted volume

## How it showed

Found by an independent tester of the operator's tools, 3 times of 3. Two machines ran `mkfs` on a blank disk, without `--force`. One was held for 0.2 s. Meanwhile the other ended, a node mounted, and a file was synced.
The late one then fenced the node, formatted the disk, and exited with 0.

## Cause

It decided that the disk was blank before it had a key, and later fenced whoever had one.

## Fix

It registers, lists the keys, and looks again. Then it fences only the keys in that list, and looks a third time (`take_blank_disk`). A second look alone is not enough: the other `mkfs` may be past its own fence, and end
just after that look. But it is then in the list, and the nodes that mount after it are not. Any `mkfs` that is not in the list fences this one before it writes.

The same holds with `--force`: a volume that appears meanwhile is left alone. And without `--force`, a superblock that shows only in the second of the two reads at the start no longer counts as one to be destroyed.

## Test

`a_mkfs_that_is_late_spares_the_volume_that_another_has_made_meanwhile`, in `crates/fs/tests/fs/formatting.rs`, pauses each of the two at every point.

## Cost

Two more reads of 1 MiB. One that loses at the third look has fenced the winner's sentinel, and leaves its own key to keep the reservation; the next node to unmount names a new sentinel.
