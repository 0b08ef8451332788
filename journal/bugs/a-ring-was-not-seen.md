# A ring was taken for idle, or not seen, and its read or append was lost

Open for a read that one of the kernel's workers makes for a ring that cannot be read, or that has reused the entry.

A copy that is lost now [fails the next confirmation](../decisions/witnesses-of-dropped-pages.md), within the limits given there.

## How it showed

Found by an independent tester of what programs see. A read by io_uring into a shared mapping waited, while another node read the mapped file. The read and `fsync` succeeded, and the file kept its old bytes. That was so

- after one `IORING_OP_MSG_RING`;
- with `IORING_SETUP_NO_MMAP`;
- for a linked read that began while its thread was reading a pipe.

A linked `RWF_APPEND` under `O_DIRECT`, which began while its thread was writing to a socket, overwrote another node's append.

## Cause

The node [needs a read's buffer](read-into-a-mapping-was-lost.md), and guessed it from the ring's entries. It skipped a ring with as many completions as submissions, but some completions have no submission.
It found no ring that lies in its program's own memory. And it believed a thread's registers, though a ring starts operations as its thread returns from any call.

## Fix

**The node no longer guesses where it need not.** Unless a worker makes it, a ring's read that is answered `EAGAIN` is made again by the kernel, which pins the buffer anew. The program sees nothing of that.
So a read that may have lost its pages is sent back until a try has met no write-back (`calls/pinned.rs`). From the second time on, recalls wait for the next try, for 50 ms at first and for 350 ms at last.
After eight times the node goes by the entries as before, so that a read into ordinary memory ends however busy its program's mappings are.

The thread's stack says whether it is working for a ring (`registers` in `kernel/callers.rs`). A node that may not read stacks goes by whether the call in the registers is on a pipe or a socket.

For a worker's request, a ring that looks idle is no longer skipped. If all look so, all are searched. If another is busy, and only the idle one has a read that fits and goes to a mapping, the read fails with `EIO`.

## What was tried

A worker hands `EAGAIN` to the program, unless the entry had `IOSQE_ASYNC` (`io_wq_submit_work`), and for a ring that cannot be read the node cannot know that. To fail all those reads would fail reads
into ordinary memory too. Before Linux 6.10 no ring can be read and workers make nearly every read, so that would hit any program that uses io_uring and shares a mapped file with another node.

## Test

`exactness::rings`. For the rest, `a_workers_read_into_a_mapping_is_kept_though_its_ring_is_not_to_be_seen` there.

## Cost

If a program has a shared writable mapping, then after each write-back on its node its next read by io_uring is made twice, and at worst nine times. Each look at a caller's system call also reads its stack.
