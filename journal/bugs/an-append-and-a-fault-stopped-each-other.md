# An append and a page fault stopped each other

## How it showed

A tester (a model) had one node append, and another cut the file to 1,000 bytes. When the first job appended again while a fault was filling that page, both stood for 30 s, and the reader died of `SIGBUS`: 7 runs of 7.

## Cause

A writer may raise the kernel's size until it has left its call, so the last page is not filled before that is known. The job had left long ago, but nothing had looked. Its next write slept on the fill's page, with the inode's lock and no request sent. That defeats every proof that the node had.

## Fix

One more proof (`cache/truncators.rs`). In its own call a writer sleeps only on the pages that it has written. If those lie past the kernel's size and have been dropped, and it is still asleep, it is in a later call.

At first any size below those pages counted as a cut, though it may only show that the writer has yet to raise it. Four unit tests said so. Now the kernel must have been told of a cut since the write.

To watch writers from the recall on was not built: it needs a pause between the truncate and the next write. That the size has once reached the write's end proves nothing, since the writer can raise it again after a cut.

A writer outside the node's PID namespace cannot be looked at, and gets no such proof.

## Test

`exactness::truncators::an_append_after_another_nodes_truncate_and_a_fault_do_not_stop_each_other`.

## Cost

The two still wait for 50 ms.
