# A long read sees half of a write

This is open. A tester (a model) found it with no fault: each of 200 reads of 2 MiB had half of a record of 8 KiB that another node kept overwriting.
Through a plain read-only descriptor that is now allowed, as on ext4. With `O_RDWR` or `O_DIRECT` it is not.

## Cause

`fuse_direct_io` cuts a read into requests of at most 1 MiB, and each takes the file's lock by itself.

## Why it is not fixed

None of these was built. A request does not say whether more of its call will follow, and a later piece looks just like the next call of a program that reads in order.

| Option | Why not |
|---|---|
| Answer a later piece from the old state | If it is a new call, that is a stale read. |
| End the call short, by `EINTR`, if the file has changed since the piece before | If it is a new call, a plain reader of a growing file gets `EINTR`. If not, many programs take a short read for the end, and the others read on and have the same mix. |
| Keep the lock from one full request to the next | A scan would keep writers out until the file's end, and any limit on that brings the bug back. |
| Look up the call's length in `/proc` | It would tell the two apart, but [no new look is to be added](../../CONTRIBUTING.md#rules). |

## Test

`a_long_read_sees_all_of_a_write_or_none`, in `tests/open_bugs.rs`. It is a race, since other threads may answer a piece from the cache, past every failpoint.
