# The close of a direct descriptor of io_uring confirmed nothing

Open for a file that is only made or truncated through one, and for a caller that the node may not trace.

## How it showed

Found by an independent tester of what programs see. A job opened a file into its ring's own table, wrote it, and closed it, each with success. Its node was killed, and the file did not exist.

## Cause

A close waits for the node only by `FLUSH`. The kernel closes a direct descriptor by `fput` alone, which sends a `RELEASE` and does not wait for it.

## Fix

The close cannot be made to wait, so each `write` and `fallocate` through a direct descriptor is confirmed before it returns, as under `O_DSYNC` (`is_closed_unheard` in `calls/handles.rs`).

The node looks at the first of those after the open, and after each `FLUSH`. It counts as direct if it comes from a ring, and its program is not seen to have an ordinary descriptor that writes to the file. If the file has been
opened for writing more than once, an entry that writes through a direct descriptor is enough. So a program that registers a descriptor with its ring and keeps it loses no speed. The close of that descriptor confirms its writes.

An independent tester of that fix found that a local file with the same inode number passed for such a descriptor, since only other FUSE mounts were ruled out. Now a descriptor counts only if
the thread's `mountinfo` shows its mount to be this one (`is_of_this_volume` in `kernel/writers.rs`).

## What was tried

When a file is made, neither kind of descriptor exists yet, and the entry that would tell may be hidden or reused. To cover it, every open by a ring that makes or truncates a file would have to wait for a commit, and every
open by anybody for a look in `/proc`. That was not built. Nor can the node confirm every write of a caller that it may not trace, since on such a node those are all the writes.

## Test

`exactness::rings::what_is_written_through_a_direct_descriptor_survives_its_node_after_close`, and the three tests after it. For the rest, `an_empty_file_survives_its_node_after_the_close_of_a_direct_descriptor` there.

## Cost

The first write through each descriptor costs a look in `/proc`. Each write through a direct descriptor costs a commit.
So does each write by a ring through a descriptor whose mount its program cannot see, as after a `chroot` or from another mount namespace.
