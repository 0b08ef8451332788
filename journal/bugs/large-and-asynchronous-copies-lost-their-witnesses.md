# Large and asynchronous copies lost their witnesses

**Found by** a review. Narrowed, and open beyond the limits below.

## How it showed

A read into a shared mapping was lost, and `msync` succeeded. Either its buffer had over 32 MiB, or it was made by AIO and spanned an upgrade or 32 MiB of other write-backs.

## Cause

[Witnesses](../decisions/witnesses-of-dropped-pages.md) at which a copy was aimed went last, but they went. And the look for copies took what it could not see for absent: AIO, a ring's registered files and reused entries,
and the call of a running thread. A look that took over a second cleared everything.

## Fix

Targets have a room of their own, of 1,024 pipes (`witnesses/room.rs`). Pages that no finished look has cleared count as targets.

The look (`callers/copiers.rs`) now reads a sleeping `io_submit`, and a ring's reads from registered files. Nothing shows what AIO has been given once that call has returned. But such a read needs a source,
so every mapping of a program with a foreign `O_DIRECT` descriptor is a target.

To keep a witness too many causes no false error. At an upgrade a target counts as lost, so there the guess needs more: the program uses AIO or a busy ring, and the machine's counts of pins do not balance.

| Not built | Why |
|---|---|
| Go by those counts for the room too | By reading, NFS takes its pages without counting them. |
| Keep no witness past the room, and fail if such a page leaves its file | It has no limit. But a page also leaves by reclaim, or has left before the copy began, so a correct large read would get `EIO`. |
| Give targets room without limit | Any user could fill the node's memory and its table of descriptors. |

A wrong guess: the first version looked for `[aio]` in a list of mappings from which all paths had been cut. The test of the upgrade showed that.

## What is left

- Targets beyond 1,024 pipes. That is 256 MiB, and less for many small files.
- Asynchronous reads by any program but the one whose thread last filled a page of the file, or after that thread has ended, or whose source has been closed.
- At an upgrade, asynchronous reads whose pins the kernel does not count.

## Test

`a_lost_read_is_reported_though_its_buffer_is_large` and `a_lost_read_that_nothing_shows_…` in `exactness::pins`. `a_read_by_aio_into_a_mapping_…` and `a_read_that_nothing_shows_…` in `rejoining::transfers`. All four fail with `bc043f5e`.

## Cost

While there are targets, up to 512 MiB of memory and 2,048 descriptors more. Each confirmation of such a file compares up to 256 MiB more, and so does the node every 0.3 s. It looks at the machine's threads every 2 s meanwhile.
An upgrade can fail one sync falsely, for a program as above on a machine where anything is pinned.

One `O_DIRECT` read of 400 MiB from a local disk, and its `msync`, took 6.7 s where they had taken 6.1. A further `msync` of one store took 110 ms for 20, while the source stayed open.
Four seconds after its close the node had 320 descriptors again, for 2,369. These are single runs, of a development build against a release build.

## The fix stalled a node

A tester (a model) gave one job 2,000 mappings, 64 threads and an idle `O_DIRECT` descriptor, and had another store to 2,000 files. The node stood still for 14 s and was replaced.
Each thread had added every mapping to one list, which was searched for each shelf. The targets are now kept by file, and once each. Only the tester's script shows this.
