# A `read` straight into a shared mapping was lost

Open for reads that do not reach the node, or whose caller it cannot look at.

## How it showed

A node read into its mapping of a file and called `msync`, while another only read that file. The bytes were missing in 131 of 1,000 rounds.

## Cause

The kernel pins the buffer's pages, and copies the reply into them even if a recall has dropped them meanwhile.

## Fix

Keeping the lock until the reply is not enough: the node hears of the read only after the last page is pinned. But pinning makes a page dirty, so none is dropped
without a write-back. If there has been one since a thread's previous read, the node finds the buffer in `/proc`, and writes the parts that are mapped to their
files itself (`calls/pinned.rs`). It holds no lock meanwhile. A buffer that is mapped but cannot be placed fails the read.

## What was tried

An `O_DIRECT` read from another file system sends no request, and no notification spares a pinned page or tells of one. AIO and io_uring do not show their buffer in
the call's registers. A node that may not trace its caller sees no registers at all.

## Test

`exactness::mappings::a_read_straight_into_a_mapping_is_kept_while_another_node_reads_the_mapped_file`. For the rest, `tests/known-bugs/bytes/read_into_mapping.c`.

## Cost

After each write-back of a mapped file, the next read of each thread on that node costs a look at its `/proc/TID/maps`.
