# The `fsync` of a directory says `EIO` for another file's lost write

**Open.**

## How it showed

Found by the [check of `a984afa`](../checks/promise-check-a984afa.md). The disk refused a file's buffered write, with no spare left, and an `fsync` of an unrelated directory on that node said `EIO`. Nothing was lost by it.

## Cause

Such an `fsync` makes all its node's work durable (promise D7), and stands in for `syncfs`. It returns the error of any write that it sends.

## What was tried

Nothing can mend it while D7 stands: a success would say that the refused write is durable.

## Test

`the_sync_of_a_directory_does_not_fail_for_another_files_lost_write`, in `crates/fs/tests/fs/losses.rs`, is expected to fail.
