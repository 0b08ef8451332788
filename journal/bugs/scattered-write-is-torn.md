# A small `writev` of many segments was not atomic

Fixed under the packages' kernel setting, and [for synchronous writes](../decisions/appends-in-pieces.md#writing-ahead-again). The others [are refused](#whole-or-not-at-all).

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

`an_append_of_many_segments_is_not_torn_by_another_nodes` and `…_stops_at_its_writers_limit`, in `exactness::appends`.

## Cost

Each such append takes a look into `/proc` from another thread. On a loaded machine an append of 300 bytes took about 100 µs, and one of 200 bytes 20.

## Whole, or not at all

Shared memory was not written ahead, since it can vanish. But so can a private mapping of a file, and that case had its answer already. So now every buffer is fetched, except from the node's own mount, where it would wait for itself.

A call that cannot be fetched fails with `EINVAL` before its first byte. To fail all of them would fail an ordinary unaligned write of 1 MiB by AIO. So only a *scattered* one does: it has over 256 segments, or its first request is less than half full.
To write an asynchronous call ahead was not built, since a ring's entry may be of an operation that has ended.

The tests are `a_write_of_many_segments_from_a_shared_mapping_is_not_torn` and `…_that_cannot_be_kept_whole_fails_and_a_large_one_goes_on`.

## What is left

A ring's write whose entry or list of segments has been reused shows nothing of its length. Its first piece is the same request as a whole write of 256 bytes or more, so to fail it would fail every such write of a busy ring.
Only the kernel can help, and from 6.13 its setting does. If the look at a synchronous call takes over 3 s, its first piece is written and the call returns that count.
