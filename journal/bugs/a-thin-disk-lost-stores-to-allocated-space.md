# A full thin disk lost stores to space that was set aside

## How it showed

A tester (a model) used `fallocate` and mapped the file. The thin disk then ran out of storage. All stores were dropped, and `msync` said `ENOSPC`.

## Cause

`fallocate` takes the volume's blocks, and none of the array's storage.

## Fix

None has been tried. To keep the write-back waiting for room would hold the file's lock for as long. To write the blocks in `fallocate` would do on an array that neither compresses nor writes out of place.

## Test

`exactness::mappings::stores_to_space_that_was_set_aside_outlast_a_full_thin_disk` is expected to fail.
