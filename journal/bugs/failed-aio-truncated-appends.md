# A failed asynchronous write cut off another node's appends

## How it showed

One node's AIO writes past the end failed, and 1,553 of another's 2,000 synced records were gone.

## Cause

After such a write the kernel truncates the file to the size that it knows (`fuse_do_truncate`). The request is that of an `ftruncate`.

## Fix

For a truncate to a size that the kernel has just had, the node looks at the caller's system call. From `io_submit` it changes nothing, nor from io_uring unless a ring has that very truncate.
If the call cannot be seen, that holds when the thread's last write has failed. It answers `EIO` unless the size is right already: the kernel ignores that, and a program is not misled.

A write from a bad address sends no request, so where the call cannot be seen, nothing tells its truncate from a real one. There a truncate is refused if it goes to the kernel's own size while the file is longer.
Left: a size of zero, which every `O_TRUNC` has, a descriptor that is [saving the file](append-by-flag-overwrote-appends.md), and a request that comes after the kernel has heard of the growth.

## Test

`exactness::appends::a_failed_asynchronous_write_cuts_nothing_off_but_a_truncate_after_it_does`, with `EFAULT` and `ENOSPC`, and `an_untraced_write_from_a_bad_address_cuts_nothing_off`.
