# A thread that runs over a second late undoes what its kernel has been told since

**Open.**

## How it showed

The simulator keeps a thread off the processor for at most 0.1 s. With `ALLMEND_SIM=stalls,hot,new` it is up to 3 s, and 2 seeds of 1,500 failed.
In one, a truncate returned 2.9 s after its reply. Other nodes had extended the file meanwhile, and its machine went by the smaller size. The other, a read that gave zeros past the end, was not traced.
Without `hot`, one seed also had a `stat` answered from the cache of a node that had been recovered (`fuse_time_to_jiffies` starts a timeout when the thread runs).
A thread of the node's own that is as late can leave an open file with an old mode, by which the kernel then judges. For any other file the node waits ten seconds.
None of this has been seen on a real mount.

## Cause

The kernel acts on a reply in the thread that asked, whenever that next runs, and stores a truncate's size however old it is (`fuse_do_setattr`). So the node holds later news back until
the thread has run, but for a second at most (`cache/receipts.rs`).

## What was tried

Nothing yet. Without that limit one starved job would hold up every node's calls on its file. The node could instead tell the kernel again once the thread has run, which would
narrow the wrong answers to that moment.

## Test

`every_promise_holds_when_threads_are_kept_off_the_processor_for_seconds`, in `crates/sim/tests/campaign.rs`, is expected to fail now and then.
