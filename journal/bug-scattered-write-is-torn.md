# A small `writev` of many segments was not atomic

Open for asynchronous writes, and for callers that the node may not trace. Without `O_APPEND`, also for `O_DIRECT` and for 32-bit programs.

## How it showed

Two nodes appended records of 600 segments of 10 bytes with `O_APPEND`. Most had a piece of the other node's inside. No byte is lost.

## Cause

`fuse_direct_io` puts at most 256 pages in a request, and counts each segment as a page. Another node's write can come between two requests.

## Fix

A request does not say that more will follow, so the node looks at the call behind every append of 256 bytes or more. If that has more, and 1 MiB at most, the node
takes the rest from the caller's memory and writes it all at once. The later requests are only answered (`calls/pieces.rs`). It does the same for a write at the end through a
descriptor that has already met another node.

For any other write of that length it reads only the caller's registers, and goes on in that way if they show a `writev` of more than 32 segments (`scattered_call` in `kernel/device.rs`).
A `munmap` can keep it from the caller's memory, so it gives up after two seconds, and writes only what the request has.

## What was tried

The lock cannot be kept for the next request, which can wait for a page of its buffer for any time. With `O_DIRECT` the write may be asynchronous, and a look would wait for a thread that does not sleep.

## Test

`an_append_of_many_segments_is_not_torn_by_another_nodes`, `…_stops_at_its_writers_limit`, `a_first_append_by_flag_of_many_segments_is_not_torn` and the test after it, in `exactness::appends`.
For the rest, `a_write_of_many_segments_is_not_torn_though_its_caller_cannot_be_traced` there.

## Cost

Each such append takes a look into `/proc` from another thread. On a loaded machine an append of 300 bytes took about 100 µs, and one of 200 bytes 20.
Every other write of 256 bytes or more, and less than 1 MiB, takes a shorter look from that thread. A write of 4 KiB took about 36 µs, and 15 to 21 without.
