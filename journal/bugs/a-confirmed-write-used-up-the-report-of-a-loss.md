# A confirmed write used up the report of an earlier loss

Found by a tester (a model), in the fix that confirms every write under `--rejoin`.

## How it showed

The disk refused a mapping's write-back, and healed. The next write through each descriptor said `EIO` though it landed. The mapper's `close` then succeeded, with 1 MiB of stores lost.

## Cause

Each write was confirmed as one with `O_SYNC` is. That reports every loss since the last sync, and only once.

## Fix

Such a write, or a copy, now fails only for what is lost while it runs, and leaves the report to `close` and `fsync`.

## Test

`every_close_reports_a_lost_write_until_a_sync_has`, in `crates/fs/tests/fs/losses.rs`, covers the new rule. No test in the tree shows the bug on a real mount.
