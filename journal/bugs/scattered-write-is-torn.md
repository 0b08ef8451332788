# A small `writev` of many segments was not atomic

Fixed under the packages' kernel setting, and [for synchronous writes from private memory](../decisions/appends-in-pieces.md#writing-ahead-again). Open for the others.

## How it showed

Two nodes appended records of 600 segments of 10 bytes with `O_APPEND`. Most had a piece of the other node's inside. No byte is lost.

## Cause

`fuse_direct_io` puts at most 256 pages in a request, and counts each segment as a page. Another node's write can come between two requests.

## Fix

[The lock stays for the rest of the call, or that ends short](../decisions/appends-in-pieces.md). To [take a killed caller's pieces back](../decisions/appends-in-pieces.md#taking-a-killed-append-back) was tried, and lost data. What follows is the first fix, which that replaced.

A request does not say that more will follow, so the node looks at the call behind every append of 256 bytes or more. If that has more, and 1 MiB at most, the node
takes the rest from the caller's memory and writes it all at once. The later requests are only answered (`calls/pieces.rs`). It does the same for a write at the end through a
descriptor that has already met another node.

## What was tried

The lock cannot be kept for the next request, which can wait for a page of its buffer for any time.

To look at the call behind every write was built and undone. It kept a `writev` at an offset whole, and doubled the time of a 4 KiB write. But an independent tester showed that it damaged files.
If the look timed out, a later request with the same bytes as the first was taken for the start of the call, which then landed too far on. A pause of 2 s was enough.

## Test

`an_append_of_many_segments_is_not_torn_by_another_nodes` and `…_stops_at_its_writers_limit`, in `exactness::appends`. For the rest, `a_write_of_many_segments_from_a_shared_mapping_is_not_torn` there.

## Cost

Each such append takes a look into `/proc` from another thread. On a loaded machine an append of 300 bytes took about 100 µs, and one of 200 bytes 20.
