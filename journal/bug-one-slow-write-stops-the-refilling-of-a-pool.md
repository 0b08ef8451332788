# One slow write stops the refilling of a node's pool

**Open.** Nothing is lost.

## How it showed

In a simulated test, the write that takes a deleted inode home is held for 20 s. The node goes on making files of 512 KiB until its pool is spent, and then waits for that write, on a volume that is all but empty.

## Cause

Freed metadata stays in quarantine until no write can land on it. The task that tends the pool and the one that serves its waiters both wait for that (`ease_quarantine`) before they look in the groups.
A file of 1 MiB or more fetches its own runs, and is not held up unless it waits behind a small one.

## What was tried

Nothing yet. The quarantine would need a task of its own, for which a waiter waits only once the groups have nothing. That changes the order in which a nearly full volume is searched.

## Test

`a_slow_write_of_a_deleted_inode_keeps_no_other_file_from_getting_space`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
