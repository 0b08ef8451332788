# A new volume shut out earlier releases

## How it showed

By reading. Every volume that `mkfs` made had the incompatible flag for moved sectors, though none had been moved. A release without that feature refused it.

## Cause

`Superblock::plan` set all the features that it knew, which had been none.

## Fix

It sets none. A repair sets the flag when it moves a sector.

## Test

`a_new_volume_has_no_feature_that_would_shut_out_an_earlier_release`, in `format/src/moved.rs`.
