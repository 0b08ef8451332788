# Why a hot directory's queue never drained

**Problem.** With holders in place, `farm` flat out still had a mutation p99 of 713 ms at 62,690 operations a second, with a third
of the cores idle. Only `create`, `unlink`, `mkdir` and `rmdir` were slow, and the counters showed 349 new holders a second.

`mkdir` and `rmdir` took the directory's lock even from a holder. The taker did not become the holder, so everybody queued for the
lock; and while any request that insists was in that queue, nobody ahead of it could stick. At 50 such requests a second there
always was one. The directory fell back to passing its lock for good.

- *Send `mkdir` and `rmdir` to the holder too.* The asker would hold a directory while it waits for its parent, against the lock
  order, and renames between directories would still take the lock. Not built then, but see below.
- *The taker holds at once, and a request that insists goes ahead of those content to ask*, each at most eight times. Chosen:
  75,583 operations a second, and 60 ms. (One run each, on a busy machine.)

The same counters showed the opposite mistake on `search`: 81,573 questions a second for 35 changes. A holder now gives up after
128 questions without a change, which took that load from 110,319 to 334,628 operations a second.

**That was not enough on real machines.** On 16 of them, at 1.4 ms a disk command, `farm` at 40,000 a second had waits of 50 s in the
hottest scratch directory. Demand was judged by a clock, so once a handoff took over 20 ms no holder formed again; and every `mkdir` took the
lock from whatever holder there was. Demand now means that another node is waiting, and `mkdir` and `rmdir` do go to the holder. The
breach of the lock order is paid for in `lock_inodes`: whoever wants two directories lets go of both from time to time.
