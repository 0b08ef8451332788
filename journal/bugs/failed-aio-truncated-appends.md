# A failed asynchronous write cut off another node's appends

## How it showed

One node's AIO writes past the end failed, and 1,553 of another's 2,000 synced records were gone.

## Cause

After such a write the kernel truncates the file to the size that it knows (`fuse_do_truncate`). The request is that of an `ftruncate`.

## Fix

For a truncate to a size that the kernel has just had, the node looks at the caller's system call. From `io_submit` it changes nothing, nor from io_uring unless a ring has that very truncate.
If the call cannot be seen, that holds when the thread's last write has failed. It answers `EIO` unless the size is right already: the kernel ignores that, and a program is not misled.

A write from a bad address sends no request. So for a caller that a security module hides, nothing tells its truncate from a real one: `fuse_do_truncate` gives `fuse_do_setattr` a size and the open file, as `ftruncate` does.
[Both fail](../decisions/single-user-mounts.md#a-single-hidden-caller), unless the call has surely found a larger size.

## What was tried

At first such a truncate was refused only if it went to the kernel's own size while the file was longer, and never to size 0. That still cut a file which its kernel took for empty, and any file if the request came after the kernel had heard of the growth.
To fail all was held to fail every `O_TRUNC` too. It does not: `fuse_do_setattr` names no file for that.

## Test

`exactness::appends::a_failed_asynchronous_write_cuts_nothing_off_but_a_truncate_after_it_does`, with `EFAULT` and `ENOSPC`, and `an_untraced_write_from_a_bad_address_cuts_nothing_off` with the test after it.
