# `up` formats a volume whose first 4 MiB are zeroed, if it enlarges the disk

**Open.**

## How it showed

Found by an independent tester. The first 4 MiB of a volume of 1 GiB were zeroed. `allmend up --size 2G` then made a new volume without a word. With the old size it refuses.

## Cause

From reading: on an enlarged disk the superblock's copy is not in the last block. [The other marks of a volume](bug-up-formatted-a-damaged-volume.md) all lie at its start.

## What was tried

No fix was tried.

## Test

[up.py](../tests/known-bugs/damage/up.py) with `wiped` is expected to fail.
