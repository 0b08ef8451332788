# An interrupted repair did not say what it had removed

## How it showed

A repair removed a damaged file and was interrupted. It printed nothing, the next run said "clean", and nodes could mount in between.

## Cause

The report came only at the end, and nothing on the disk said that a repair had begun.

## Fix

Before each kind of change a repair prints what it has found, and marks the superblock (`fsck/src/mark.rs`). No node mounts or replays while the mark stands.

## Test

`an_interrupted_repair_has_named_what_it_removes_and_keeps_mounts_out`.

## Cost

The format: the mark is bit 0 of the read-only features, so earlier releases refuse a marked volume too, and cannot finish its repair.
