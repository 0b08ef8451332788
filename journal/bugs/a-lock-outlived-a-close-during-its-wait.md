# An `fcntl` lock stayed after its job, whose descriptor had been closed during the wait

What is said to be left on a node without privileges has ended: [such a node is now refused](../decisions/single-user-mounts.md#then-the-refusal).

**Fixed. A wrong `EBADF` is left** for a caller that the node cannot see.

## How it showed

Found by an independent tester of what programs see. One thread waited in `F_SETLKW`, and another closed the descriptor. The wait ended with `EBADF`, and the job exited. The file stayed locked for all nodes until its parent closed its own copy.

## Cause

The `FLUSH` came before the grant, and found no lock to end. After the grant `fcntl_setlk` sees that the descriptor has gone, and undoes the lock only in the kernel's own table.

## Fix

The node notes a `FLUSH` of the same handle by the same owner during the call. After the grant it then looks in `/proc` whether the caller still has that descriptor, since it may have closed only a copy.
If not, it ends the lock and says `EBADF` (`fuse/src/calls/advisory.rs`). If the number stands for the same file again, the lock stays until that descriptor is closed.

## What was tried

The `FLUSH` of a copy is the same request as that of the descriptor itself. So where the node may not read the caller's descriptors, it must choose, and it refuses. A program hears of a refusal, while a lock that nobody knows of stops every node.
`EINTR` would not make the kernel start the call again, since no signal is pending.

## Test

`exactness::lock_waits`. There, `a_wait_outlasts_the_close_of_a_copy_though_the_node_cannot_see_its_caller` is expected to fail.

## Cost

That refusal is new.
