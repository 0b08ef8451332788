# One ring that could not be read hid a program's others

## How it showed

Found by reading. A program has two rings of io_uring, and the entries of one cannot be read through `/proc`. An append with `RWF_APPEND` through either overwrote another node's, and both succeeded.

## Cause

The node [finds that flag in the caller's rings](append-by-flag-overwrote-appends.md). If one failed, the caller counted as one that may not be looked at, and its write went to the kernel's old end.
So it did if its ring was not mapped at all, and for every ring before Linux 6.10.

## Fix

A ring that cannot be read counts as one that has lost its entries, and may have held an append (`fuse/src/kernel/submissions.rs`). The others are searched as ever.
A write that is not found there may fill a hole, and otherwise fails. This replaces the second look for [rings that are being closed](a-closed-ring-hid-an-append.md).

## Test

`an_append_by_io_uring_overwrites_nothing_though_a_ring_of_its_program_cannot_be_read`, in `tests/exactness/appends.rs`.

## Cost

Before Linux 6.10, any write by io_uring [can get `EIO`](a-write-by-a-busy-ring-is-refused.md) if it overwrites what another node has added in the last second. So can a ring's truncate to a size that the file has just had.
