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

The simulator then found that the node does not always see it leave (seed 61036724 of `--syscalls`, on `e2fdc14`). The writer had raised the size, returned, and faulted on a page that another thread was reading.
That sends no request, so it still seemed asleep in its write, and a second later the page was filled with zeros from past the end. Now each look at a writer is also a look at the size, if that has been measured behind it (`notice_late_raise`).

A read-ahead no longer passes such a writer if the node can wait for the inode's lock (seed 2000654 under `stalls,hot,new`). It fails instead, and the kernel asks for single pages.
Nor does a single page now, unless it is one that the writer may be asleep on (`no_time_lets_a_fill_pass_a_writer_that_still_has_the_inodes_lock`).

## What was tried

That leaves the moment until the node's next look, or the writer's next request. To count its size as raised throughout would keep the read that it sleeps on from being answered.

## Test

`the_size_is_in_doubt_once_a_writer_has_woken_that_slept_for_seconds` and `the_size_is_in_doubt_once_a_writer_has_raised_it_and_gone_to_sleep_on_a_page`, in `crates/fuse/src/cache/size/tests.rs`.
`the_size_is_in_doubt_at_the_very_moment_when_such_a_writer_wakes` there is expected to fail.

## Cost

A call of the node's own on its mount every 10 ms, for as long as a fill waits for such a writer or that sleeps on.
