# The `fsync` of a directory says `EIO` for another file's lost write

## How it showed

Found by the [check of `a984afa`](../checks/promise-check-a984afa.md). The disk refused a file's buffered write, with no spare left, and an `fsync` of an unrelated directory on that node said `EIO`. Nothing was lost by it.

## Cause

Such an `fsync` makes all its node's work durable (promise D7), and stands in for `syncfs`. It returns the error of any write that it sends.

## Fix

Nothing could mend it while D7 said "all". D7 now excepts a write that the disk refuses, which is reported through its own file, as on a local file system.

The first fix passed over an error of the disk in the result of the whole sync. That result is only the first file's error. So another file's damaged tree still gave `EIO`, and a refusal could hide that a later file's lock was not to be had and its buffer unwritten.
`sync_despite_losses` now decides for each file: a failed write-back has been recorded in that file, and any other failure is the directory's.

## Test

`the_sync_of_a_directory_does_not_fail_for_another_files_lost_write`, in `crates/fs/tests/fs/losses.rs`. It also checks that the file's own `fsync` fails.
