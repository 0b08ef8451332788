# A store past the end of a file entered it when its node extended it

Open for a truncate, in some cases, on kernels before 6.17.

## How it showed

Found by an independent tester of what programs see. A job stored at offset 6,000 in its mapping of a file of 5,000 bytes, and extended the file. Every node then read the stray bytes, where ext4 gives zeros.

## Cause

Nothing dropped the page with the old end before the size rose. It was later written back whole.

## Fix

A write or an allocation that reaches past the end first has that page written back and dropped (`changing`, in `calls/transfers.rs`).

A truncate cannot wait for that, since the kernel sends no write-back until it has been answered. So the node only starts the drop, and watches its own thread's stack until that has locked the page
and waits for the write-back. No store can reach the page from then on. The file then grows, and that one write-back is cut at the old end (`shut_out_strays`, in `cache/pages.rs`).

Linux 7.3 clears what lies past the end when it begins a write-back, so there it is enough that the drop has begun. That comes with `iomap`, which FUSE has used for this since 6.17. The cut itself has not been seen to matter on a real kernel.

## What was tried

The stack cannot be read by an ordinary user's node, and shows nothing of use if another drop has locked the page first. Nothing is cut then: a thread that is merely asleep may be waiting for the page's lock,
and a store that followed the truncate would be lost. Two other ways were thought through, and have that same fault. A notification that stores zeros waits for the page's lock, and so can land after the truncate.
And the kernel drops the pages by itself if the size is left to the reply, but by then another thread may have seen the new size and stored.

## Test

`exactness::strays`. `…_though_another_node_is_taking_it` is for the rest, and passes on Linux 7.3.

## Cost

A call that extends a mapped file costs a write-back of its last page, and a fault. A truncate that does so waits some milliseconds more.
