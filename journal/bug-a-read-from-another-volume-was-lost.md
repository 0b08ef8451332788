# A read from another volume into a shared mapping was lost

What is left of it is [part of an older bug](bug-read-into-a-mapping-was-lost.md).

## How it showed

Found by an independent tester of what programs see. A job read from one volume into its mapping of a file on a second, while another node read that file. `msync` succeeded, and the file kept its old bytes.

## Cause

Every descriptor bypasses the page cache, so a plain `read` pins its buffer as `O_DIRECT` does. The node that dropped the pages never heard of the read, and the node that answered it knew only its own mappings.

## Fix

Before it replies, the second of those stores the bytes through the caller's mapping, by `/proc/TID/mem` (`kernel/neighbours.rs`). To the first that is a store like any other.
It pins its page too, so each piece is read back, and stored again if it has gone. `process_vm_writev` would not do: it names its target by an id, which a set-user-ID program can take over once the caller has been killed.
A node that has filled a page which can be pinned says so by a lock on a byte of `/dev/fuse`, and the others look at their readers only while there is such a lock.
To say it only when pages are dropped would cost less, but a drop could then come between the other node's check and its reply.

It does not cover io_uring, whose [old entries](bug-an-ended-read-was-made-again.md) would have bytes stored that nobody reads, nor two nodes that have each a `/dev/fuse` of its own, as containers do.

## Test

`exactness::foreign::a_read_from_another_volume_into_a_mapping_is_kept`, and `long_reads_from_another_volume_…` there.
The case `ring` of `tests/known-bugs/bytes/read_into_mapping.c` is expected to fail: it lost 102 reads of 1,000 by io_uring. No test has two containers.

## Cost

One `fcntl` for each read. From when a mount maps a file that is open for reading and writing, until it has no such descriptor left, each read on the machine's other mounts costs a look at `/proc/TID/maps`.
In a build for tests, Python's read of a tiny file then took 245 µs, where it had taken 14.
