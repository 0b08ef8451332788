# A long `RWF_APPEND` overwrote appends, and `RWF_NOAPPEND` appended

## How it showed

Two nodes appended with `RWF_APPEND`, 3 MiB or 600 small segments at a time: up to 40% of the bytes were lost. And a write with `RWF_NOAPPEND`
went to the end of the file.

## Cause

The kernel sends such a call as several requests, each at the offset where it supposes that the last has ended. If the first had gone further on, the second was
at [no size that the kernel had had](append-by-flag-overwrote-appends.md), and so passed for a plain write.

The kernel does not pass `RWF_NOAPPEND` on either.

## Fix

The offset after a write that may have been an append counts as such a size. A write through `O_APPEND` has its caller's system call read, unless it is at the true end. At first the kernel's size was enough, and a review saw that an overtaken `RWF_NOAPPEND` then moved.

For a caller that a security module hides, an `RWF_NOAPPEND` looks like an append which another node has overtaken: `fuse_write_flags` sends the descriptor's flags and not the call's. It used to go to the end.
Now [both fail](../decisions/single-user-mounts.md#a-single-hidden-caller). The price is such a program's shared logs.

## Test

`a_long_append_by_flag_does_not_overwrite_itself_or_another_nodes_append` and the two named `a_write_that_asks_not_to_append_…`, and `an_untraced_append_fails_only_if_…`, in `exactness::appends`.

## Cost

An append that overlaps a change of size on another node looks into `/proc`. Later ones through its descriptor read one file there.
