# A thread that slept in the middle of lowering a size erased a later store

## How it showed

In the simulator, with `ALLMEND_SIM=stalls,hot,new`. The node's own `stat` lowered a size to 0. A program extended the file and stored to a mapping of it, and the store was gone.

## Cause

A fault locks its page before it sends the `READ`, and the faulting thread was kept off the processor between the two. The `stat` slept on that page. The node knew of no page,
so after 50 ms it took the sleep for one in a later call, and forgot the thread. When the page was filled, the thread woke and cleared all that had been stored.
If the file had pages, the same happened after a second.

## Fix

While a file can be mapped for stores, or has pages, no length of sleep shows that a thread has left (`cache/truncators.rs`). It is still overtaken, after 0.25 s, so a fill that it would spoil waits, and in the end fails.
The node's own `stat` is behind no other call, and is not overtaken for such a sleep. A `SETATTR` or a `FALLOCATE` now shows, as a write did, that the earlier holders of `i_rwsem` have left.
A thread that only waits for that lock in its next call is thus not taken for one that is clearing pages.

## Test

`a_truncator_may_be_asleep_on_a_page_whose_read_has_yet_to_be_sent`, in `crates/fuse/src/cache/size/tests.rs`.

## Cost

If a thread goes straight from a truncate into an uninterruptible sleep elsewhere, and another node extends the file, a fault on the new part waits for it. After ten seconds that ends in `SIGBUS`.
