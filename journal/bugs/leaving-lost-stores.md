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

## Test

`a_store_whose_fault_is_answered_as_the_node_leaves_is_kept_or_fails` and `a_forced_unmount_that_may_have_lost_stores_is_no_clean_leave`, in `tests/coherence/mapping.rs`.
