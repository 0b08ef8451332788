# A read that had long ended was made again, over synced stores

**Fixed.**

## How it showed

A program read into its mapping by io_uring, stored to the mapping, and called `msync`. It then read the same bytes into ordinary memory, by a second ring that reused the entry at once. The store was gone.

## Cause

The node [writes a read's bytes to the mapped file itself](read-into-a-mapping-was-lost.md), and took the first ring's old entry for the read that it was answering.

## Fix

A ring that has completed as much as was submitted is not believed while another is busy (`kernel/submissions.rs`). Most reads [need no entry](a-ring-was-not-seen.md) any more.

## What was tried

In a busy ring nothing marks an entry as ended: its completion carries only a number of the program's choosing, and is overwritten in turn. It still takes a second ring, or entries that are not used in order,
for the old entry to outlast the new. To trust no entry would fail or lose every read by io_uring into a mapping that another node uses.

## The second fix

Nothing is written on the word of an entry any more. If one that could be this read goes to a mapping, the read is sent back where a worker will repeat it (`IOSQE_ASYNC`),
and otherwise fails if the node has dropped pages. The fear above was too large: since Linux 6.10 a worker makes few reads without that flag.

## Test

`exactness::mappings::a_read_that_has_ended_is_not_made_again_into_its_mapping`, and `…_though_its_ring_is_busy` there.
