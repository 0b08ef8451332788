# A full thin disk lost stores to space that was set aside

## How it showed

A tester (a model) used `fallocate` and mapped the file. The thin disk then ran out of storage. All stores were dropped, and `msync` said `ENOSPC`.

## Cause

`fallocate` takes the volume's blocks, and none of the array's storage.

## What was tried

On a thin disk `fallocate` wrote zeros to its blocks, and a full disk took writes into them straight away. That saved the stores, until the array made a snapshot: then they were lost as before.
An array that compresses or writes out of place would lose them too. It also made each `fallocate` on a thin disk as slow as writing the file, and broke a test of growth. So it was undone.

To keep the write-back waiting for room would hold the file's lock for as long.

## Test

`exactness::mappings::stores_to_space_that_was_set_aside_outlast_a_full_thin_disk` is expected to fail.
