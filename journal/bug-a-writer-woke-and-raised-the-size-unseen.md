# A writer woke after seconds, and raised the kernel's size unseen

Open for a fill or a seek that is answered between the writer's waking and the node's next look at it.

## How it showed

In one of 3,000 seeds of `--syscalls` (9101701, on `33c51ddb`). A `splice` gave 4 KiB of zeros from past the end of a file that another node had truncated during a stall of the disk.

## Cause

Linux 7.3 drops the pages of a write before it raises `i_size`. An appender slept there for four seconds, on a page whose read waited for the disk. The node followed such a writer for only a second (`follow`, in `fuse/src/cache/truncators.rs`).
It then lowered the size to the truncated file's, saw that, and answered the read. The appender woke and raised the size to its own old end, which the node took for exact from then on.
Mappings and `SEEK_END` go by the same size.

## Fix

Fills still stop waiting for such a writer after a second, since it may sleep on one of their pages. But the node follows it until it has left its call, and then measures the size anew.

## What was tried

That leaves the moment until the node sees it leave, or has its next request. To count its size as raised throughout would keep the read that it sleeps on from being answered.

## Test

`the_size_is_in_doubt_once_a_writer_has_woken_that_slept_for_seconds`, in `crates/fuse/src/cache/size/tests.rs`.
`the_size_is_in_doubt_at_the_very_moment_when_such_a_writer_wakes` there is expected to fail.
