# A FUSE codec of our own

**Problem.** The adapter needs deferred replies, notifications, the node's own event loop (a thread handoff doubles the cost of a
call), and several things that are newer than protocol 7.31.

**Options.**

- *fuser* owns its loop. Not tried further.
- *polyfuse 0.5.1* has the right shape. But its source has no `HANDLE_KILLPRIV_V2` (without which every write costs a `GETXATTR` too),
  no `NOFLUSH`, no `CACHE_SYMLINKS`, and no second word of `INIT` flags, so no `DIRECT_IO_ALLOW_MMAP`. We would have had to fork it.
- *libfuse3* has all of those, at the price of a C dependency and `unsafe` in every callback.
- Neither lets a signal handler change a reply that is about to be sent, which is how a paused node is kept from granting
  validity past its lease (`kernel/timeouts.rs`); and neither can send the faulting notification of `kernel-caches.md`.

**Chosen.** Our own: about 150 lines of layouts with zerocopy and a 50-line cursor. A request costs one `read` and one `writev`, and a
wake-up adds an `epoll_wait` and the `read` that finds the queue empty.

**A stopped process and its timeouts.** Arming a timer for each reply would add two system calls to each. Instead time is cut into 25 ms
windows, every timeout counts from its window's end, and one signal then zeroes whatever reply is pending. That gives up at most 25 ms, plus two
kernel ticks, of a 500 ms lease. Catching `SIGCONT` would be cheaper still, but misses the cgroup freezer and plain starvation.

**A killed process that will not exit.** A thread in an invalidation can sleep unkillably on a lock that an unanswered request holds, and it
keeps the device open. Giving such threads a cloned device does not help, since the connection lasts until the last clone closes. So a forked
child (2 MB resident, shared with its parent) aborts the connection when the loop's thread dies. On our test machine's Linux 7.3 the node exited even with
that child stopped, blocked on a page or on a directory; we did not find out why, and keep the child for other kernels. A test checks it directly.

**The mount of a fenced node** is left in place, dead. Unmounted, it would let jobs write frames to the local disk beneath.
