# A `flock` outlived its last close

## How it showed

On a disk that took 20 ms, a job locked a file, read some of it, closed it and exited. The next `LOCK_NB` was refused.

## Cause

A `flock` ends at the `RELEASE`, which the kernel sends only once every read-ahead through that descriptor has been answered. `close` does not wait for it.

## Fix

A `read` no longer reads ahead, but a mapping, `sendfile` and `fadvise` do. So the `FLUSH` of a descriptor that has taken a lock waits for the file's fills that are under way.

## Test

`a_flock_ends_with_its_close_though_a_read_ahead_is_under_way`, in `tests/recovery/killing.rs`.
