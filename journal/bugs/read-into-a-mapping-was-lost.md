# A `read` straight into a shared mapping was lost

Open for reads that do not reach the node, or whose caller it cannot look at.

A copy that is lost now [fails the next confirmation](../decisions/witnesses-of-dropped-pages.md), within the limits given there.

## How it showed

A node read into its mapping of a file and called `msync`, while another only read that file. The bytes were missing in 131 of 1,000 rounds.

An independent tester of the fixes for rare calls showed that it takes no second node. A job read by `O_DIRECT` from a local disk into its mapping while the shared disk stalled for 0.6 or 1.5 s.
`read`, `msync` and `fsync` succeeded, and up to 4.8 MB of the file were old, in 4 runs of 4, on e2fdc14 too. With no stall, all of 870 reads were whole. This is open.
The lease lapses in such a stall, and the node and its watchdog then each drop all pages. Either drop is enough.

## Cause

The kernel pins the buffer's pages, and copies the reply into them even if a recall has dropped them meanwhile.

## Fix

Keeping the lock until the reply is not enough: the node hears of the read only after the last page is pinned. But pinning makes a page dirty, so none is dropped
without a write-back. If there has been one since a thread's previous read, the node finds the buffer in `/proc`, and writes the parts that are mapped to their
files itself (`calls/pinned.rs`). It holds no lock meanwhile. A buffer that is mapped but cannot be placed fails the read.

A read by io_uring is [sent back](a-ring-was-not-seen.md) if the kernel will make it again. For the others, and for AIO, the node takes the buffer from what the caller has submitted, if all the reads there that could be this one agree. If they do not, or the list of segments may have
been reused, the read fails, but only once the node has dropped pages of a mapped file.

## What was tried

An `O_DIRECT` read from another file system sends no request. A node that may not trace its caller sees no buffer, and a ring may have reused the read's entry. For those:

- The pages cannot be spared. The only notification that unmaps a page removes it whatever its count of references (`invalidate_inode_pages2_range`). `fadvise` spares a pinned page,
  but a mapped one too (`mapping_evict_folio`), and nothing unmaps a page and leaves it.
- They cannot be dirtied again. Once removed they belong to no file, so the mark that the read's end puts on them leads to no write-back.
- A recall was made to wait, for up to 50 ms, until the thread that had last faulted was asleep outside a read. That lost 1 read in 4,000 where 77 had been, and was taken out again. A read can begin between
  the look and the drop, since to pin a page that is present sends no request. A thread that has not faulted is not known at all, and a long read would hold up every other node.
- The node could notice afterwards, by keeping every dropped page in a pipe and comparing it later. That has not been built. Nothing says when a read has ended, so it
  would have to keep and compare them all, before every read by any node.

### In a stall

The drops at the end of a lease were made to spare the files that can be mapped for writing. `read_during_a_stall.py` then gave:

| Who still drops | Runs that lost a read |
|---|--:|
| both | 3 of 3 |
| the watchdog | 3 of 3 |
| the node | 2 of 3 |
| neither | 0 of 3, in 969 reads |

That was not kept. With it, a lone node was cut off from the network and fenced by `allmend fence`. Another mounted the volume, and had overwritten and synced a mapped file 0.8 s after the cut.
Ten seconds later the first node's mapping still showed the old bytes. Without the change, its page had gone in time. So any program that maps a file for writing would read old bytes, to save the few that read into one by `O_DIRECT`.

A node cannot tell that cut from a stall: in both it hears nothing, and to be the only node does not help. So its pages must have gone 0.7 s after its last heartbeat, and every way to unmap them ignores pins.
If the others waited longer, a longer stall would lose the read, and every recovery would pay for it. The node could fail the next `msync` instead, but it cannot know whether a page was pinned.
Every stall of half a second would then fail each program that stores to a mapping. Neither has been built.

### Fewer drops, and two that are the kernel's own

[A `read` or a `stat` no longer drops pages](../decisions/mappers.md), on any node. Another node's `open` still does. So do two things on the same machine, before any request:
a `write` to other bytes of the page (`fuse_direct_io`), and any further `mmap` of the file, even a private one (`fuse_file_mmap`).

## Test

`exactness::pins` has what keeps a pinned page, and an expected failure for each of those three.

`exactness::mappings::a_read_straight_into_a_mapping_is_kept_while_another_node_reads_the_mapped_file`, and `an_asynchronous_read_into_a_mapping_is_kept…` there. For the rest, `tests/known-bugs/bytes/read_into_mapping.c`, and `read_during_a_stall.py` beside it.

## Cost

After each write-back of a mapped file, the next read of each thread on that node costs a look at its `/proc/TID/maps`.
