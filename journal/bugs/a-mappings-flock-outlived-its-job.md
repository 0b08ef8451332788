# A `flock` that only a mapping kept outlived its job

## How it showed

Found by an independent tester of what programs see. On a disk that took 5 ms, a job locked a file, mapped it, closed it, read the mapping and exited. The next `LOCK_NB` was refused in 26 of 30 rounds.

## Cause

A read-ahead holds back the `RELEASE`, and [only a `FLUSH` waited for that](flock-outlived-its-close.md). None is sent when a mapping ends.

## Fix

Before a node reports one of its own locks as an obstacle, it waits for the file's fills that are under way, if a descriptor that has taken a lock has been closed and not yet released
(`unmappings_heard`, in `fuse/src/cache/mod.rs`). That wait first had a limit of 5 s, after which a review saw that the lock was found after all. It now has none, since no fill waits for an advisory lock.

## Test

`exactness::closing::a_flock_that_only_a_mapping_has_kept_ends_with_that`, and `so_it_does_however_long_its_read_ahead_takes`.

## Cost

The refusal of a lock on such a file can wait for a read of the disk.
