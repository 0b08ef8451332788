# A killed job waits behind another job's call

**Open.**

## How it showed

Two jobs on one node write to the same file. The first waits for the disk, or for a node that is cut off. The second is killed, and should end within a second (F7).
It ends only when the first call does. The [check of the promises](../../tests/promises) saw 2.6 s during a partition; with a stalled disk it lasts as long as the stall. `548bb41` does the same.

## Cause

The kernel holds the inode's lock for the first call until the node answers. The second waits for that lock in a sleep that no signal ends, and has sent no request that the node could fail.

## Why there is no fix

The lock is taken by `inode_lock`, in `fuse_dio_lock` for a write and in the VFS for a change of a directory. Only the answer to the first call frees it, and none will do:

- An error or a short count goes to a program that has not been killed. A disk that stalls must cost only time.
- The kernel restarts a call only for `ERESTARTSYS`, which `fuse_dev_do_write` refuses in a reply, and once for `ESTALE`, which a write does not heed.
- To answer before the change is made would be to guess its outcome, and an append's place, without the lock.

`FOPEN_PARALLEL_DIRECT_WRITES` shares the lock only among writes that neither append nor extend. The second job has changed nothing, and never will: its request is not sent.

## Test

`tests/known-bugs/hangs/killed_behind_another.py` is expected to fail. It passes if the second job has a file of its own.
