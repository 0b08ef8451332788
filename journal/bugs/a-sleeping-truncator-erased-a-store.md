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

## A bug that this fix brought

A job truncated a file and went straight into an uninterruptible sleep elsewhere, as on a hung NFS server. Another node saved the file again. A reader on the first node then hung for 20 s, and died of `SIGBUS`.
The node knew only that the thread slept uninterruptibly, as it would on a page.

To go by its `wchan` would be a guess: a thread that clears pages also sleeps on the mapping's `i_mmap_rwsem`. But a truncate, a punch and a write hold the inode's `i_rwsem` until they are done.
So after 20 ms the node makes a seek of its own, which takes that lock (`fuse_file_llseek`). Once that returns, the thread has left. This is a proof, and takes no right to look at anybody.
A `stat` or a lookup that stores a size holds no such lock. For those, and for an inode out of reach, root reads from the thread's stack that it sleeps outside FUSE.

**A wrong guess.** The first version also took the converse for true, and waited 30 s for a thread while the seek had not returned. Two of 5,000 seeds then stood still: an `unlink` held the lock and waited for a recall,
which waited for the thread, which slept behind the `unlink`. A thread is now overtaken as soon as before. It is only no longer forgotten.

The tests are in `tests/exactness/truncators.rs`, and `a_sleeping_truncator_spoils_fills_until…` beside the one above.

## Cost

A call of the node's own for each truncator that somebody waits 20 ms for. A watch on the file sees that as an open and a close.
