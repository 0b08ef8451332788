# A writer woke after seconds, and raised the kernel's size unseen

Fixed. No short page passes a writer any more, and a truncate keeps writers out so that none has to.

## How it showed

In one of 3,000 seeds of `--syscalls` (9101701, on `33c51ddb`). A `splice` gave 4 KiB of zeros from past the end of a file that another node had truncated during a stall of the disk.

## Cause

Linux 7.3 drops the pages of a write before it raises `i_size`. An appender slept there for four seconds, on a page whose read waited for the disk. The node followed such a writer for only a second (`follow`, in `fuse/src/cache/truncators.rs`).
It then lowered the size to the truncated file's, saw that, and answered the read. The appender woke and raised the size to its own old end, which the node took for exact from then on.
Mappings and `SEEK_END` go by the same size.

## Fix

At first fills still stopped waiting for such a writer after a second, since it may sleep on one of their pages. But the node follows it until it has left its call, and then measures the size anew.

The simulator then found that the node does not always see it leave (seed 61036724 of `--syscalls`, on `e2fdc14`). The writer had raised the size, returned, and faulted on a page that another thread was reading.
That sends no request, so it still seemed asleep in its write, and a second later the page was filled with zeros from past the end. Now each look at a writer is also a look at the size, if that has been measured behind it (`notice_late_raise`).

A read-ahead no longer passes such a writer if the node can wait for the inode's lock (seed 2000654 under `stalls,hot,new`). It fails instead, and the kernel asks for single pages.
Nor does a single page now, unless it is one that the writer may be asleep on (`no_time_lets_a_fill_pass_a_writer_that_still_has_the_inodes_lock`).

The last use of time went too. A writer that had slept for a second was still passed if the node could not reach the inode. Such a fill now waits, and fails after 10 s.

**Last, the one exception went, and the state that needed it.** Two rules do that:

1. No short page is filled below the end of a writer that has not left (`Truncator::would_spoil`). If the two wait for each other, the fill fails after 0.5 s. Every answer rests on this alone.
   A successor learns of the last writer from the inode's record.
2. A writer's end lies past the file's only after a cut. So a truncate first warns the nodes that have the file open (`fs/src/data/cut_notice.rs`). Each takes the lock of its inodes that are open for writing, by a seek of its own,
   and holds back the answer to that seek until it has lowered the size (`fuse/src/cache/cuts.rs`). So the writers have left before the cut, and the next append finds the new size. Another name on the truncate's own node is treated alike.

That seek also lends the lock to whoever lowers the size (`lowering.rs` there).

Where truncates cross, each has its own inode's lock already. It keeps that until the other's cut is over, which waits for no reply, so they do not wait for each other.

The second rule only spares errors, so its waits have limits. A cut goes ahead of a write that is held up for 5 s, of a silent node, of a node of 0.2.0, and after 0.25 s if its own node has pages of a writable mapping.
A read then fails only if it also asks for one of the written pages between the write's reply and the writer's next run.

| Simulator | Seeds | A cut went ahead after 5 s | A fill failed for a writer | Seeds failed |
|---|--:|--:|--:|--:|
| `hot,cached` | 3,500 | 7 | 0 | 0 |
| `hot,new` | 3,500 | 2 | 0 | 0 |
| `hot` with `--kills all` | 1,500 | 15 | 2 | none by this |

These ran before the lowering took the inode's lock too. Seeds 1648 and 102 below belong to commits of trials, and were not traced. No seed of those 7,000 gave wrong bytes.

## What was tried

One exception stayed in `Truncator::would_spoil` for long: a single short page passed if the writer has written to it, and has been seen asleep since it was locked. Usually it sleeps on that very page, and drops it before it raises the size.
But it may have dropped it already, and sleep on a later one. The page then shows zeros past the end once it wakes. That is from reading, and has not been seen.

To take this exception out was built, and reverted (the commit "Fail every short page below the end of a writer that has not left"). Such a fill failed at once, which frees the writer, and the kernel asks once more.
But the second try can lock the page before the writer has run. Under `ALLMEND_SIM=hot,new`, three of fewer than 2,000 seeds then gave `EIO`, to two `splice` calls and a plain `read`. All three pass with the exception.
In that of the `read` (1731), the only fault before it was a broken connection that had been back for a quarter of a second. One more seed (1648) gave wrong bytes, as did one of 600 (102) before reads were cached. Neither was traced.

**A cached `read` makes it worse.** That can have the page in hand when the writer drops it, so the exception is wrong even for a writer that sleeps on that very page.
Under `hot,cached` a `read` got zeros in 1 of 3,000 seeds (691). So failing was built again, for mounts that cache reads ("Fail a fill that could only pass a sleeping writer").

That read then said `EIO`, as did three more in 2,000 seeds. It did not help to have new reads wait 50 ms for such a writer, nor to fail a read-ahead only once the writer slept.
On the real kernel, `neither_a_read_nor_a_seek_goes_by_an_old_size_beside_an_appender` had `EIO` in 38 of 387 looks. So it was reverted again. With the exception that test has shown no zeros.

The seed that was traced (251) followed an append that had gone to an earlier place than the kernel supposed.

A third try narrowed the exception instead. A page passed only if its `READ` had arrived before the writer's reply, since the writer cannot have got past that one. Any other waited 50 ms, and failed.
`a_mapping_has_no_page_past_the_end_beside_an_appender` then had `EIO` in 1 of 172 checks, with no fault. And it would not help a read that has the page in hand. So it was not merged.
Appends beside another node's truncate reach this state in ordinary use, so a lever must keep fills out of it, and not fail them.

On paper, the exception could have stayed for mappings, with cached reads held at their `GETATTR` and those under way let finish before the reply. But nothing tells that a `read` has ended: a thread that has read and then faults
looks like one that is still reading. And a `splice` would still have had the page in hand.

It was a wrong guess that only the lock's handoff could wait for the writer, at a price for every shared log. The cut can wait instead, and the inode's lock also keeps an append from going by too large a size.

## In Linux

`fuse_write_update_attr` raises the size in the writer's thread, with no look at `attr_version`, and after it has waited for each written page. NFS and CephFS set their sizes themselves.

**The smallest change** raises the size before it drops the pages, as 7.3.11 does.

6.12.124 drops the written pages before it raises the size (`fuse_direct_io`), as the tests' 7.3.0 does. 7.3.11 raises it first, and 6.1.197 drops none there. On those two the writer cannot sleep on a page in between, but can still lose its processor.

## Test

`the_size_is_in_doubt_once_a_writer_has_woken_that_slept_for_seconds` and `the_size_is_in_doubt_once_a_writer_has_raised_it_and_gone_to_sleep_on_a_page`, in `crates/fuse/src/cache/size/tests.rs`.
`the_size_is_in_doubt_at_the_very_moment_when_such_a_writer_wakes` there failed while a writer could be passed.
`no_page_is_filled_past_the_end_while_a_writer_sleeps_before_it_raises_the_size` there has the page that gave the zeros, and `a_successor_fills_no_page_past_the_end_…` the takeover. No test makes a real kernel show them, which takes a race of a few instructions.
`exactness::cuts` has the second rule.

## Cost

A call of the node's own on its mount every 10 ms, for as long as a fill waits for such a writer or that sleeps on.

A truncate that shortens a file which is open on another node takes one more round trip, and waits for the writes under way there. Those nodes' writes and seeks wait for the truncate.
