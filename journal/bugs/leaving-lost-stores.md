# A node that left lost stores to mappings, and exited with 0

## How it showed

A program counted in a mapping while another node read the file. After `SIGTERM` the file lacked the last count in 11 of 20 runs.
After `umount -f` of a busy mount every dirty page was lost. Both were logged as a clean leave.

## Cause

Pages were dropped once, around the reads that were under way. Those were answered afterwards, and their pages dirtied.
A connection that had ended was taken for an unmount, after which there are no pages.

## Fix

The node refuses new reads, waits for those under way, and drops the pages again. If its connection ends while a file is mapped for writing, it looks whether
the kernel still keeps the file system, and then exits with 1. The stores themselves cannot be had: the kernel has cut the only way to them.

A node that was paused during the `umount -f` still exited with 0: in 1 of 4 runs of `4eb8f01`, and 5 of 8 later. It drops its pages as it wakes, and took a drop that the kernel had ignored for one that had left none.
So it did not take the pages away by its last means either. It now remembers that a drop came after the connection's end. To keep those pages on its books would be plainer, but several calls wait for them to go.

## Test

`a_store_whose_fault_is_answered_as_the_node_leaves_is_kept_or_fails`, `a_forced_unmount_that_may_have_lost_stores_is_no_clean_leave` and the test after it, in `tests/coherence/mapping.rs`.
