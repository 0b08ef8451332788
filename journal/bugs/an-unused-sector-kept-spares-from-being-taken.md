# A bad sector in the place of the table's copy kept spares from being taken

Found by a tester (a model), in the fix that keeps a copy of the table of bad sectors.

## How it showed

An older volume had an unwritable sector, never used, where the copy now goes. After a reload, the next bad sector gave `EIO`, or stopped its node and that one's recovery.

## Cause

No entry was made that the copy could not take, even where `table-copy` was off and nobody would read it.

## Fix

Without the feature, such a failure is passed over. `features enable` writes the copy anew.

With the feature it cannot be passed over: an unwritable copy still reads, so a node that later went by it would give old bytes.

| Option | Verdict |
|---|---|
| Trust the copy only if it can be written | A sector that heals would be stale and trusted. |
| Give the copy a spare | Only the table says where that is, and the copy is needed when the table is gone. |
| Move it by the superblock, as a repair does | Nodes take a change of that list for their fence. |
| **A second place, in an unused sector of the next block** | Chosen. A change needs the table and either copy, and a reader without the table needs both copies. The table only grows, so the later one is plain. |

It is part of `table-copy`, which no release has had. A volume on which the second place was never written reads as before.

`scrub` only read these sectors. It now also swaps each for itself, which changes nothing.

Found on the way:

- `fsck` asked for `--lost-sectors` for a table whose copy was whole. It did *not* ask before it emptied a damaged table whose copy was merely unreadable.
- A zeroed table passed for an empty one if its copy was unreadable, and old bytes were read.
- A repair did not move a table that could be read and not written.

## What is left

The table alone orders changes. So while it is bad, or both copies are, no spare is taken.

## Test

`without_the_feature_a_bad_sector_in_the_copys_place_keeps_no_spare_from_being_taken` and those after it, in `crates/fs/tests/fs/table_copy.rs`.
