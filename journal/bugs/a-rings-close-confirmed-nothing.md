# The close of a direct descriptor of io_uring confirmed nothing

Open while the program has an ordinary descriptor too, and for `O_DIRECT` by a caller that the node may not trace.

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

A ring leaves to a worker every open that makes or truncates a file, every truncate, and every write without `O_DIRECT`. Anybody may read a worker's name in `/proc`, and that waits for nothing.
So what a worker makes or truncates is committed before the reply (`confirm_for_ring` in `calls/transfers.rs`), and its writes count as direct if it may not be traced.

## What was tried

With `O_DIRECT` the program's own thread makes the write, and unless it may be traced nothing tells that from a plain `write`.
open by anybody for a look in `/proc`. That was not built. Nor can the node confirm every write of a caller that it may not trace, since on such a node those are all the writes.

## Test

`exactness::rings::what_is_written_through_a_direct_descriptor_survives_its_node_after_close`, and the six tests after it. For the rest, `a_write_survives_the_close_of_a_registered_descriptor_while_the_ordinary_one_stays_open`.

## Cost

The first write through each descriptor costs a look in `/proc`. Each write through a direct descriptor costs a commit.
So does each write by a ring through a descriptor whose mount its program cannot see, as after a `chroot` or from another mount namespace.
So does each file that a ring makes or truncates, and each write by a worker that the node may not trace. Every create and truncate reads its caller's name.
