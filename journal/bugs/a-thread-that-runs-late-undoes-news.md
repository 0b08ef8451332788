# A thread that runs over a second late undoes what its kernel has been told since

Fixed for a program's size. Open for the node's own threads, and for the attributes on a node that has lost its lease.

## How it showed

The simulator keeps a thread off the processor for at most 0.1 s. With `ALLMEND_SIM=stalls,hot,new` it is up to 3 s, and 2 seeds of 1,500 failed.
In one, a truncate returned 2.9 s after its reply. Other nodes had extended the file meanwhile, and its machine went by the smaller size. The other, a read that gave zeros past the end, was not traced.
Without `hot`, one seed also had a `stat` answered from the cache of a node that had been recovered (`fuse_time_to_jiffies` starts a timeout when the thread runs).
A thread of the node's own that is as late can leave an open file with an old mode, by which the kernel then judges. For any other file the node waits ten seconds.
None of this has been seen on a real mount.

## Cause

The kernel acts on a reply in the thread that asked, whenever that next runs, and stores a truncate's size however old it is (`fuse_do_setattr`). So the node holds later news back until
the thread has run. But a receipt counted as in after a second, whatever had become of its thread, and a writer was followed for no longer.

## Fix

No time makes a receipt come in (`cache/receipts.rs`). It takes a sign from the thread, or a look at it, and a thread that waits for a processor is waited for however long that takes.
With [the next bug](a-sleeping-truncator-erased-a-store.md) mended too, 4 of 6,500 such seeds failed, where 7 of 1,500 had. Two of them ended in `EIO`, one was about an owner, and one in `SIGBUS`.
There a notification and the node's look at its effect were both late, and the size was taken for raised. A look that gets no answer now counts only after ten seconds.

### Across a takeover

A review saw that a successor gave all of a dead node's replies 0.2 s. A writer that ran later still raised a size which the successor had put right.
The inode's record now names the thread that has been sent a new size, until its receipt is in, and the successor takes that receipt over. The word was unused, so the layout is the same.
A starved thread can now hold up the takeover, until it has run. `a_successor_believes_no_size_until_…` tests it against a model of the kernel: it has not been seen on a real mount.

## What was tried

The rest is left as it was. A thread in another PID namespace cannot be looked at, and gets 0.2 s. A timeout that starts late can be ended only by the node, which may be dead by then.
The node cannot wait without limit for a notification or a `stat` of its own, since either may be asleep on a page that waits for the node.

## Test

`no_news_overtakes_a_reply_whose_thread_waits_for_a_processor` and the like, in `crates/fuse/src/cache/size/tests.rs`.
For the rest, `every_promise_holds_when_threads_are_kept_off_the_processor_for_seconds`, in `tools/sim/tests/campaign.rs`, may fail now and then.

## Cost

A starved job [holds up](a-starved-job-holds-up-a-file.md) other nodes' changes to a file that it has just changed, until it has slept or had 20 ms on a processor. That used to end after a second.
