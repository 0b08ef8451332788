# A writer woke after seconds, and raised the kernel's size unseen

**Open.**

## How it showed

In one of 3,000 seeds of `--syscalls` (9101701, on `33c51ddb`). A `splice` gave 4 KiB of zeros from past the end of a file that another node had truncated during a stall of the disk.

## Cause

Linux 7.3 drops the pages of a write before it raises `i_size`. An appender slept there for four seconds, on a page whose read waited for the disk. The node follows such a writer for only a second (`follow`, in `fuse/src/cache/truncators.rs`).
It then lowered the size to the truncated file's, saw that, and answered the read. The appender woke and raised the size to its own old end, which the node took for exact from then on.
Mappings and `SEEK_END` go by the same size.

## What was tried

Nothing has been built yet. To follow the writer for longer would keep the read that it sleeps on from being answered. The node could instead doubt the size anew after each fill, until it has seen that writer leave.

## Test

`the_size_is_in_doubt_once_a_writer_has_woken_that_slept_for_seconds`, in `crates/fuse/src/cache/size/tests.rs`, is expected to fail.
