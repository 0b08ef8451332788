# The simulator blamed a fenced node for `EIO`

## How it showed
Seed 70037490 of `--syscalls`, on `548bb41`: a `truncate` gave `EIO` "on a node that had not stopped".

## Cause
A fault of the simulator. It gave a node 10 ms to stop after such an error. This one had been fenced and had learnt so from a write, but a node stops when its
*heartbeat* is refused, which was 46 ms later.

## Fix
If the disk has no registration of the node's when the call ends, the node gets one heartbeat's interval more, of time in which it runs. It must still stop, and any other node still gets 10 ms.

## Test
That seed passes on `548bb41` with only this change. Seeds take another course with each change to the code, so it is not kept as a test.
