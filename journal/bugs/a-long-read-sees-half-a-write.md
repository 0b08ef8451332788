# A long read saw half of a write

A tester (a model) found it with no fault: each of 200 reads of 2 MiB had half of a record of 8 KiB that another node kept overwriting.
Through a plain read-only descriptor that is allowed, as on ext4. With `O_RDWR` or `O_DIRECT` it is not.

## Cause

`fuse_direct_io` cuts a read into requests, and each took the file's lock by itself. A request does not say whether more of its call will follow.

## Fix

**The lock stays from one piece to the next, and a piece is told by its length** (`fuse/src/calls/long_reads.rs`). The mount's `max_read` is now 1 MiB and 4 KiB, which no program is likely to ask for.

| The request | It means | The lock is kept |
|---|---|---|
| 1 MiB and 4 KiB | More follows. | Until the thread's next request, for 1 s at most |
| Less than a page short of all the pages that the kernel allows | The buffer begins within a page, and more follows. | The same |
| Just 256 pages, if the kernel allows no more; or as in the last row, but after another piece | Either. | The same, but for 0.1 s, and not beyond 32 such pieces |

The tester's script, with `O_RDWR`, found 199 mixes in 200 reads before, and none after.
The first form took every request of the second kind for a new call. A tester (a model) then tore 31 of 60 reads of 2,095,000 bytes, whose last piece is of that length.

| Option | Why not |
|---|---|
| Answer a later piece from the old state | If it is a new call, that is a stale read. |
| End the call short if the file has changed since the piece before | Many programs take a short read for the end, and the others read on and have the same mix. |
| Keep the lock after every full request, with `max_read` at 1 MiB | A scan in calls of 1 MiB looks like one call, and keeps writers out. That is what the third row has to limit. |
| Set `max_read` to 255 pages, which would end the doubt of the third row | An aligned read of 1 MiB would become two requests, and a takeover could come between them. |
| Asynchronous direct I/O, which sends all pieces at once | `fuse_direct_read_iter` uses it only for asynchronous calls, and it does not mark the last piece either. |
| Look up the call's length in `/proc` | [No new look is to be added](../../CONTRIBUTING.md#rules). |

## Two segments were enough, and a scan kept writers out

[A tester (a model)](../checks/a-record-of-requests-at-23b594c7.md#finds) tore 1,346 of 1,359 reads of at most 1 MiB, where the kernel allows 256 pages. A header and a body were enough, since each segment can waste two pages, and the lock was kept only for a request that wasted less than one.

A piece of k segments has at least 256 - 2k pages' worth of bytes, so any length can be one. To keep the lock after every read would make each writer wait 0.1 s behind an idle reader of one record. So these are in doubt too, as in the third row:

- a request of over 512 KiB, which covers every call of under 64 segments;
- one of at least 128 KiB that is no multiple of a page, which covers most with more.

The same tester kept writers out for a whole scan, 39 s, by one call of a little under 1 MiB and then aligned ones. Each passed for a sure piece.
Now any run ends once its gaps add up to 3 s, of which 2 ms each are not counted, or when it is longer than a call can be.

## Cost

- A write waits for a whole read, as on XFS.
- Without the packages' `fs.fuse.max_pages_limit`, it also waits up to 0.1 s after each read that is in doubt, and for up to 32 of those if they follow each other through the file.
- The threads that answer cached reads leave such pieces to the event loop. One job's cached reads of just 1 MiB took 0.57, 0.50 and 0.60 ms, against 0.39, 0.28 and 0.41 before, without that setting and on a busy machine.

## What is left

A read can still mix:

- if its thread stands still between two pieces for longer than the lock is kept, or for 3 s in all, or its node is replaced just then;
- without that setting, if it is of over 32 MiB into an aligned buffer, or follows other such reads across a multiple of 32 MiB;
- without that setting, if it has 64 segments or more, and a request runs out of pages below 128 KiB, or at a multiple of a page up to 512 KiB;
- with `--writable-mappings`, if its file is open for reading and writing on that node;
- with that setting, on a mount that an earlier release has begun, since `max_read` is fixed when it is mounted.

## Tests

`a_long_read_sees_all_of_a_write_or_none`, in `tests/coherence/contents.rs`. `tools/sim/tests/waits.rs` has the pieces of each kind, and the limits on a writer's wait.
