# A dead mount calls file handles stale

## How it showed

Found by the check of the promises, in the first round of its load `handles`. `open_by_handle_at` said `ESTALE` of files that had names, 239 times. The mount was always dead or ending, and its other calls said `ENOTCONN`.
To a caller `ESTALE` means that the file is gone, so this is a wrong answer and not just another error.

## Cause

The kernel's `do_handle_to_path` turns every error but `ENOMEM` into `ESTALE`. A dead connection fails the lookup of an inode that the kernel does not have.

## Fix

Whoever fails the lookup of a handle now says `ENOMEM`, unless the file is gone: a node that is leaving or cannot read the disk, and the watchdog of a dead one.

## What is left

Once the connection has ended, 1.5 s after a kill, nobody is left to answer otherwise. With `--rejoin` the lookup waits for the successor, so there it showed only on mounts that had been told to leave. The shipped unit for a file server stops it before the mount.

## Test

[`handle_on_a_dead_mount.py`](../../tests/known-bugs/names/handle_on_a_dead_mount.py) shows what is left. The fix has `a_node_that_is_leaving_calls_no_live_files_handle_stale`, in `tests/workstations/handles.rs`.
