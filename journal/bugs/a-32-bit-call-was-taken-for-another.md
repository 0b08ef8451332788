# A 32-bit program's call was taken for another, and its read or append was lost

## How it showed

Found by an independent tester of what programs see. A 32-bit job read into a shared mapping while another node read the mapped file. `read`, `msync` and `fsync` succeeded, and the file kept its old bytes.
Two such jobs that appended by `RWF_APPEND` on two nodes lost a third of their records.

## Cause

`/proc` shows the number of a call, but not its table. The node compared it with the numbers of x86-64, so the `read` of i386 was a `close`, which has no buffer.

## Fix

Every look at a caller now goes through `kernel/dialects.rs`. A program's auxiliary vector shows whether it has 32 bits. Its transfers, truncates and reads of attributes become the native calls that
do the same, and its lists of segments are read with its own width. What its other calls do with their paths counts as unknown.

Three kinds are not translated: x32, a 32-bit program on another processor than x86, and a transfer by `int 0x80` from a 64-bit program. They count as calls that may be any.
So such a read fails with `EIO` if its program has a shared writable mapping and pages have been dropped, and so does a write that would overwrite what another node has just appended.

## Test

`exactness::foreign`. It has no x32 program.

## Cost

A look at a caller that has a list of segments, or whose code lies below 4 GiB, reads one more file in `/proc`.
