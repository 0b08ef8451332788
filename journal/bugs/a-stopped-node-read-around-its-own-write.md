# A node that had just stopped read around its own write

## How it showed

`allmend-sim --syscalls --replay 7018953`, on `da52e03c`. A program wrote 4,608 bytes and read them back. Its node was cut off from the disk, and the read waited for 1.2 s.
In the instant in which the node learned of its fence, the read returned 512 zeros and no error. The write was lost, as it may be, and the `close` said so. The read should have failed too.

## Cause

Another node wanted the file, so a handoff had taken the buffer and was writing it back. The read waited for that. If a write-back *fails* at the fence, it sets a flag that fails such reads.
But if the heartbeat hears of the fence first, the node stops and *drops* the handoff, with the buffer. That set no flag, and let the read in.

The first guess was the known zeros of `splice`. The kernel's side of the story showed a plain `read`, and the node's own reply.

## Fix

The test that such a read already made, `expect_unfenced`, now also fails once the node has stopped for any reason. So it no longer matters what a stop drops.

## Test

`nor_does_it_if_the_node_stops_before_that_write_back_has_failed`, in `crates/fs/tests/fs/hindsight.rs`. Without the fix the read finds the file empty.
