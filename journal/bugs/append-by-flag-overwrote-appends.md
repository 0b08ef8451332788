# `RWF_APPEND` overwrote another node's appends, or left a hole

What is said to be left on a node without privileges has ended: [such a node is now refused](../decisions/single-user-mounts.md#then-the-refusal).

Open for callers that the node may not trace.

## How it showed

933 of 2,000 synced records were overwritten. After an appender's node had died, the next `RWF_APPEND` left zeros where its record had been.

## Cause

The kernel does not pass the flag on. It sends a plain write at its own size, which can be short of the end, or past it: growth is announced before it is durable.

## Fix

A write at a size that the kernel has had since the last write goes ahead only if the file ends there. Otherwise the node reads the flag from the caller's system call
(`kernel/writers.rs`), or from the control blocks of its `io_submit`, or from the entries of its rings (`kernel/submissions.rs`).

A ring holds old entries too, and may have reused the one in question. So a write is moved only if an append there has its very bytes, and no plain write at that offset has.
If that does not settle it, the write may fill a hole, and otherwise fails with `EIO` and a log line.

The same goes for a caller that may not be traced, if its request has come before its kernel heard of the growth. Such a write has raced the other node's, so no program that takes turns meets the error.
A descriptor that is writing the file from its start is exempt, or two jobs could not save one file at once.
So is one that has ever written elsewhere than at the end. Without that, a tester (a model) got `EIO` in 3 of 800 saves of one zip file by two jobs.
Two such nodes made 4,000 appends by flag, once before this and once after. Before, 1,286 were lost in silence. After, none was, and 1,696 failed.

## Why there is no fix

For the rest. `generic_write_checks` puts `i_size` in place of the offset, and `fuse_write_flags` adds only `O_DSYNC` and `O_SYNC` to the descriptor's flags. No request comes before that.
So two nodes that each append a byte to an empty file send the very same requests as two that each write a byte at offset 0, and the file must have two bytes in one case and one in the other.
Only an error is right in both, and that would fail two jobs that save one file at once. A ring that is mapped by page frames, as before Linux 6.10, cannot be read through `/proc`, so [its writes are all in doubt](an-unreadable-ring-hid-the-others.md).

## Test

The tests of `exactness::appends` that append by flag, by AIO and by io_uring, and `an_untraced_append_by_flag_overwrites_nothing_in_a_log_and_plain_writes_go_on`. For the rest, `an_append_by_flag_goes_behind_another_nodes_append_though_its_caller_cannot_be_traced` there.

## Cost

A plain write by io_uring over bytes that another node has added since this one's last write [can fail](a-write-by-a-busy-ring-is-refused.md), if its entry has been reused before it runs.
