# Bytes that `sendfile` had sent turned into zeros

**Fixed.** Found by a tester (a model), in every try, with no fault. It came with [cached reads](../decisions/cached-reads.md), and was in no release.

## How it showed

A program sent a file to a socket, and closed it. Another node saved a shorter version, and something on the first called `stat`. The receiver then read the old bytes with a run of zeros.

## Cause

The pages of a closed file were left in the kernel, "since nobody can reach them". A pipe or a socket can. For a smaller size the kernel clears the rest of the last page in place (`truncate_pagecache`).

## Fix

Such pages are dropped before any reply can lower the size (`drop_left_pages_at`): that to a lookup, a `GETATTR`, a `SETATTR`, and the node's own `stat`. A reply that cannot wait is one that the kernel is made to discard.

To drop them whenever the lock goes would be simpler. But a takeover would then wait for every closed file's pages, and so would a writer on another node.

## Cost

One notification, when a file that has left pages is first seen to have shrunk, unless it is empty.

## Test

`what_sendfile_has_sent_stays_whole_though_its_file_is_closed_and_cut`, in `tests/coherence/cached_reads.rs`.
