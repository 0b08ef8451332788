# A user reads what is not his, in ways that the node is not asked about

## How it showed

An ordinary user read root's FIFO of mode 600 through `/proc/self/fd`, read past a denying ACL through an overlay, passed through a directory of mode 700 by `..`, saw its names by `inotify`, and read a program of mode 711.
A user who was allowed one end of a FIFO of mode 622 or 644 hung. An io_uring worker opened a file with a capability that its process had dropped.

## Cause

Without `default_permissions`, `fuse_permission` allows all of these without a request. An overlay asks in its mounter's name. A caller who may not both read and write a FIFO is given one that is connected to nothing.
And the node reads groups and capabilities from `/proc`, which shows a worker's own, not those that it has borrowed for the call.

## Fix

[The kernel checks too](kernel-allows-without-asking.md), with the credentials that the call really has.

## What else was tried

None of these gained a right, on Linux 6.1 or 7.3:

- A hundred `exec`s of a set-user-ID program beside threads in forbidden calls, half of them killed, with the pid then given to a process of root's. The node reads `/proc` only for its second check now.
- `fanotify` on a closed directory. A listener of root's for permission events, beside changes of mode on another node, stalled nothing.
- `open_by_handle_at` by a user, also in a user namespace of his own; and the long name by which the node reaches its own inodes.
- A loop device on a file of the volume, on 6.1 only. Its writes, reads and discards agreed with another node's, with and without direct I/O.

## Test

`tests/exactness/unasked.rs` has tests of the FIFOs, the overlay, the dots, the watch, the program and the worker.
