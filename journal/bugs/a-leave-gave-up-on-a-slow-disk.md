# A node that left gave up on a slow disk, and lost a file

## How it showed

In the simulator, a node was told to leave while the disk took 40 s for each write, and answered its heartbeats at once. After 30 s it stopped
and was fenced, and a file that it had just written was gone. With writes of 12 s, or one UNMAP of 40 s, it was fenced and lost nothing.

## Cause

A leave stops the node after 30 s without a new transaction. Time without the disk did not count, but only the lease was asked, and that holds while heartbeats pass.

## Fix

Time does not count either while the disk owes an answer to a command for the node's files or journal.

## Test

`fs/tests/fs/slow_leave.rs`.

## Cost

A leave waits for as long as the disk holds a command. A second `SIGTERM` ends it.
