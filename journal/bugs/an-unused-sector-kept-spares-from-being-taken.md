# A bad sector in the place of the table's copy kept spares from being taken

Found by a tester (a model), in the fix that keeps a copy of the table of bad sectors.

## How it showed

An older volume had an unwritable sector, never used, where the copy now goes. After a reload, the next bad sector gave `EIO`, or stopped its node and that one's recovery.

## Cause

No entry was made that the copy could not take, even where `table-copy` was off and nobody would read it.

## Fix

Without the feature, such a failure is passed over. `features enable` writes the copy anew.

## What is left

With the feature, a bad sector under the copy still keeps new spares from being taken until `fsck --repair`, and `scrub` does not report it.

## Test

`without_the_feature_a_bad_sector_in_the_copys_place_keeps_no_spare_from_being_taken`, in `crates/fs/tests/fs/table_copy.rs`.
