# A short pool forced a checkpoint, though the volume had room

## How it showed

Both tests of a full journal's replay failed: a node that was told to put off its checkpoints began one long before its journal was full.

## Cause

Freed data is reused only after a checkpoint. A call that found the pool short forced one before it looked in the groups, and so did the 513th freed extent.

## Fix

The groups are searched first. A checkpoint is forced only if they have too little, the ledger is crowded, a thin disk is full, or the node leaves.

## Test

The tests in `tests/recovery/full_journal.rs`.
