# On Linux 6.1, a ring's direct writes at offset -1 overwrote each other

## How it showed

A tester (a model) made three writes of 4 KiB with `O_DIRECT`. They and `fsync` succeeded, and the file had 4 KiB.

## Cause

`fuse_direct_IO` [moves no position](a-ring-read-on-from-its-start.md#at-the-descriptors-position). The node refused the second write only from FUSE 7.40, but older kernels take that way too, for `O_DIRECT`. Nor could it have seen the offset: before Linux 6.10 a ring cannot be read through `/proc`.

## Fix

The refusal holds below 7.40 as well. Where `/proc` fails, the node takes a copy of the ring's descriptor and maps the ring itself (`callers/submissions.rs`).

**This has not been run on an old kernel.** It needs the right to trace the caller, and by reading Linux 5.16, if the program has several rings. A plain `write` after the ring's still overwrites it.

## Test

`a_ring_is_read_through_its_descriptor` tests the new way to read, and nothing tests the refusal on such a kernel.

## Cost

There, a write with `O_DIRECT` that goes back into the bytes just written takes one more look at its caller.
