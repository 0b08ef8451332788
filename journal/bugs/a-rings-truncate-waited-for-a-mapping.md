# A truncate by io_uring beside an `mmap` hung the file on every node

**Fixed.**

## How it showed

Found by an independent tester, with no fault. One thread truncated a file by `IORING_OP_FTRUNCATE` while another stored to it and mapped it again. Both stopped for good within 60 truncates, and so did readers on other nodes. On a busy ring such a truncate could also fail with `EIO`.

## Cause

To tell a program's truncate from the kernel's own, the node read the ring in the program's memory. The `mmap` held that memory while it waited for a write-back, and the kernel holds those up during a truncate.

## Fix

The thread's stack now decides, where the node may read it: only a program's truncate passes through `notify_change`. Any other node still looks at the memory, but for two seconds at most. A ring's truncate then gets `EIO` unless the file has that size already, since a wrong guess the other way would cut off another node's append.

## Test

`a_rings_truncate_does_not_wait_for_a_mapping_that_waits_for_it`, in `cli/tests/exactness/rings.rs`.
