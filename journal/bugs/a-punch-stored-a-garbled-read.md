# A punch stored a garbled read, and gave it a checksum

## How it showed

The [check of the promises](../checks/promise-check-da52e03c.md) ran its model of files on a disk that flips a bit in one read of 50, with no other fault.
Programs read a wrong byte five times, with no error, and once more after the round's last crash. All six lay in a block at the edge of a range that had been punched or zeroed.

The same round had passed in the check before, which took that as a sign that only a crash leaves a block unchecked. That was a wrong guess from one round.

## Cause

The sum of an edge is unknown while its hole is unfinished, since zeroing it is an overwrite. `begin_hole` reads and verifies the block, and commits that it has no sum.
`finish_hole` then reads it from the disk again, with nothing to compare it with, writes it back with the zeros, and sums what it has written.
So a fault on the way, which any other read would have repeated, goes into bytes that were confirmed and that the call had no business with.

## Fix

While a file has an unfinished hole, its blocks without sums are read until two reads agree. So are those that a scrub gives sums to, where one garbled read would have made a sound block fail for good.
That costs a punch one more read for each edge, and a scrub one more of whatever it fills in.

To hand the verified bytes from `begin_hole` to `finish_hole` would save that read. But another node may finish the hole, after a crash.

**Left:** a partial write to a block whose sum a crash has left unknown still reads it once, and sums that. The scrub's half of the fix has no test.

## Test

A program zeroed the first 100 bytes of each of 300 blocks, while one read in ten was garbled. Another node then read them from a sound disk.

| On `da52e03c` | Blocks that are wrong afterwards | `scrub` |
|---|--:|---|
| By punching | 36 | finds nothing |
| By writing zeros | 0 | finds nothing |

`nor_does_a_punch_store_such_a_bit`, in `crates/fs/tests/fs/sums.rs`, does the same, and fails without the fix.
