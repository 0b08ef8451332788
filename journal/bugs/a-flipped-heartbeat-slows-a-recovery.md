# A bit that is flipped on the way slows a recovery

Found by a tester (a model), with a disk that flips bits. At a rate of 0.2, 3 of 12 recoveries took 11 s in place of 0.5 s. Once all nodes died soon after such a recovery, and changes of busy files then waited for 23 s.

## Cause

By reading: `wait_out` in `cluster/src/recovery/lease.rs` takes a last heartbeat that does not decode for one with the longest lease. That is safe, and slow.

## What is left

It is open, and no fix was tried. To read the sector again would tell damage on the way from damage on the disk. It shows only by chance, and has no test.
