# The close of a direct descriptor of io_uring confirmed nothing

This stayed open for a while, for `O_DIRECT` by a caller that the node may not trace. Each such write is now confirmed, at the cost of a commit, whether or not it is a ring's.

## How it showed

Found by an independent tester of what programs see. A job opened a file into its ring's own table, wrote it, and closed it, each with success. Its node was killed, and the file did not exist.

## Cause

A close waits for the node only by `FLUSH`. The kernel closes a direct descriptor by `fput` alone, which sends a `RELEASE` and does not wait for it.

## The first fix

The close cannot be made to wait, so each `write` and `fallocate` through a direct descriptor is confirmed before it returns, as under `O_DSYNC` (`is_closed_unheard` in `calls/handles.rs`).

The node looks at the first of those after the open, and after each `FLUSH`. It counts as direct if it comes from a ring, and its program is not seen to have an ordinary descriptor that writes to the file. If the file has been
opened for writing more than once, an entry that writes through a direct descriptor is enough. So a program that registers a descriptor with its ring and keeps it loses no speed. The close of that descriptor confirms its writes.

An independent tester of that fix found that a local file with the same inode number passed for such a descriptor, since only other FUSE mounts were ruled out. Now a descriptor counts only if
the thread's `mountinfo` shows its mount to be this one (`is_of_this_volume` in `kernel/writers.rs`).

A ring leaves to a worker every open that makes or truncates a file, every truncate, and every write without `O_DIRECT`. Anybody may read a worker's name in `/proc`, and that waits for nothing.
So what a worker makes or truncates is committed before the reply (`confirm_for_ring` in `calls/transfers.rs`), and its writes count as direct if it may not be traced.

## What was tried

With `O_DIRECT` the program's own thread makes the write, and unless it may be traced nothing tells that from a plain `write`.
open by anybody for a look in `/proc`. That was not built. Nor can the node confirm every write of a caller that it may not trace, since on such a node those are all the writes.

## The second fix

That a program has an ordinary descriptor says nothing of which one it closes before the crash. Nor does the first write say anything of the second: a file can be registered in between.
So the search for descriptors has gone, and so has the memory of its result (`calls/rings.rs`). Each write by a ring is confirmed, unless its own entry is seen to name an ordinary descriptor,
no ring of the program is hidden, and no entry writes to a registered file. The look can still be misled if the write's entry has been reused, and another in a busy ring has its file, offset and length.

## The third fix

Every write by a ring is confirmed, which needs no entries at all. That commit also falls on programs that register nothing. The test that demanded none for them now demands one. The misled look itself was never made to show.

## Test

`exactness::rings::what_is_written_through_a_direct_descriptor_survives_its_node_after_close`, and the tests after it. For the rest, `a_direct_write_through_a_direct_descriptor_survives_a_node_that_cannot_trace_its_caller`.

## Cost

Each write by a ring costs a commit. So does each file that a ring makes, truncates or allocates to.

Without `O_DIRECT`, a worker's name is all that needs reading. With it, any write may be a ring's, so each costs a look. Medians for 4 KiB, in a debug build on a busy machine, in two runs:

| | Before | After |
|---|--:|--:|
| The first write through a descriptor | 69, 74 µs | 17, 20 µs |
| A later one | 19, 19 µs | 19, 19 µs |
| A later one with `O_DIRECT` | 19, 19 µs | 71, 61 µs |
