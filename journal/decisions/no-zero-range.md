# `FALLOC_FL_ZERO_RANGE` is refused

## The problem

The kernel takes no smaller size during that call, and ends it by locking the pages of its range. A fill of the last page has its page locked, and needs the exact size. Beside a truncate,
[one of the two must fail](../bugs/a-fill-waited-for-a-size-that-waited-for-it.md). They met once in 21,000 calls of a random load.

## The options

| Option | Outcome |
|---|---|
| Refuse it if another thread has read the file's pages | It was what we had. A file's first reader could still get `EIO` or `SIGBUS`, and a caller had to handle `EOPNOTSUPP` anyway. |
| Allow it only with `FALLOC_FL_KEEP_SIZE` | Not built. That has no race, but it keeps a second kind of hole in the file system, for what a punch and an allocation also do. |
| Always say `EOPNOTSUPP` | **Chosen.** tmpfs does so, and NFS did for most of its life, so portable programs know the answer. |

It must not be `ENOSYS`, after which the kernel would send no `fallocate` of any kind.

## What stays

A volume can have an unfinished zeroed range, from a crash or from a node of an earlier release. Those are still read and finished. The stored volumes in `tests/formats`, from `format-2-worn` on, have one each.

## Test

`zeroing_a_range_is_refused_and_changes_nothing_and_the_other_modes_go_on`. The simulator and the random loads punch where they zeroed.
