# A ring that another thread closed hid an append

## How it showed

A test of `RWF_APPEND` through io_uring failed once on a busy machine: the append had overwritten another node's, and both had succeeded.
Beside a thread that keeps opening and closing rings, that happened in several of 200 tries.

## Cause

The node [finds the flag in the caller's rings](append-by-flag-overwrote-appends.md). It lists them from `/proc`, and then reads each. If one was unmapped in between,
that read failed, the caller counted as one whose rings cannot be seen, and its write went to the kernel's old end.

## Fix

[A ring that cannot be read hides no other](an-unreadable-ring-hid-the-others.md).

## Test

`an_append_by_io_uring_goes_behind_another_nodes_though_its_program_is_closing_other_rings`, in `tests/exactness/appends.rs`.
