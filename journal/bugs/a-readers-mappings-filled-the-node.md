# A reader's mappings filled its node's memory

## How it showed

Found by an independent tester of the fixes for mappings. An ordinary user mapped a file with a path of 3.8 KB 15,000 times, and read one byte from each of 16 threads. The node grew from 20 MiB to about 1 GiB.

## Cause

To find [a read's buffer](read-into-a-mapping-was-lost.md), the node read all of `/proc/TID/maps` into memory, and copied it, once for each read that was waiting.

## Fix

It reads a line at a time, and keeps no path (`maps`, in `fuse/src/kernel/callers.rs`). That leaves about 50 bytes for each mapping, or 3 MB for a look at a process with as many as Linux allows by default.
The kernel still prints every path, so such a look takes as long as it did.

## Test

`tests/known-bugs/bytes/read_from_another_mount.py many`, a guard.

## Cost

None.
