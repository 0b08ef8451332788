# A killed job waits behind another job's call

**Open.**

## How it showed

Two jobs on one node write to the same file. The first waits for the disk, or for a node that is cut off. The second is killed, and should end within a second (F7).
It ends only when the first call does. The [check of the promises](../tests/promises) saw 2.6 s during a partition; with a stalled disk it lasts as long as the stall. `548bb41` does the same.

## Cause

The kernel holds the inode's lock for the first call until the node answers. The second waits for that lock in a sleep that no signal ends, and has sent no request that the node could fail.

## What was tried

Nothing. To free the lock, the node would have to fail the first call, whose program has not been killed.

## Test

`tests/known-bugs/hangs/killed_behind_another.py` is expected to fail. It passes if the second job has a file of its own.
