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

## A hidden caller

If a security module hid the caller, the look showed nothing, and the piece was written as if it were a whole call. Now [the rule for such callers](../decisions/single-user-mounts.md#a-single-hidden-caller) holds here too, and the write fails with `EIO`.
Nothing tells a piece from a whole write, so that hits each of its writes from 256 bytes to just under 1 MiB. It is not so on a kernel with the packages' setting, which cuts none.
So does an asynchronous write whose thread has ended, and [a caller outside the node's PID namespace](../decisions/single-user-mounts.md#callers-outside-the-pid-namespace) may not write at all. At first I let both pass, and a second reader (a model) showed that the terms excuse neither. The test is `an_untraced_write_of_many_segments_fails_and_leaves_no_piece`.

## What is left

A ring's write whose entry or list of segments has been reused can be torn, if it has over 256 segments. Only the kernel can help, and from 6.13 its setting does. The proof, by reading Linux 6.1.197 and 6.12.124:

1. No answer to `INIT` gives a request more than 256 places for pages, and `fuse_get_user_pages` takes one for each segment.
2. The first piece is the same request as a whole write of its length. It has no flag for more to come, and none of the call's length (`fuse_send_write`).
3. Its bytes do not show the segments either. `fuse_copy_page` copies a caller's pages back to back, even into a pipe.
4. The kernel has its own copy of the entry and the list, so the program may overwrite both.
5. The rest is sent only after the answer to the first piece, and a whole write is complete with that answer. So the node must write, shorten or fail both alike, and a ring's write must be durable by then.
6. To fail or shorten both would hit every write of 256 bytes or more by a busy ring. To keep the lock until the thread has run would hold off other nodes, but not a kill.

6.12 adds the call's length to the thread's `write_bytes` beforehand. That is no way out: a worker's writes to other files count there too, and 6.1 adds nothing.

If the look at a synchronous call takes over 3 s, its first piece is written and the call returns that count.
