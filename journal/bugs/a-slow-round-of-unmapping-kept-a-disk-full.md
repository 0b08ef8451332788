# A low `--unmap-rate` kept a thin disk full after everything was deleted

## How it showed

Found by an independent tester of the operator's tools. With `--unmap-rate 1M` a node began to give back 200 MiB. Then the storage filled, and all files were deleted. Writes got `ENOSPC` for minutes.

## Cause

The rate for a full disk was chosen only at the start of a round. One that had begun earlier slept off its debt at the configured rate, and kept the turn from all other nodes meanwhile.

## Fix

A round looks after each sleep whether the disk is full. If so it drops its debt, and goes on at the full rate (`Pace`, in `fs/src/space/unmap.rs`).

## Test

`a_slow_round_of_unmapping_hurries_when_the_disk_fills`, in `fs/tests/fs/thin_and_full.rs`.
