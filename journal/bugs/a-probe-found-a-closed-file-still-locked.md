# A probe found a closed file still locked, on a local file system

## How it showed
`every_script_passes_on_a_local_file_system` failed in 10 of 297 runs: an `flock` was refused after its holder had closed the file.

## Cause
A fault of the test. Its siblings start threads that copy the process's table of descriptors, and close the copy a moment later. Until then the copy keeps every
file open, with its `flock`. The clients of a real run each have a table of their own, so no run was affected.

## Fix
The test plays on a thread with a table of its own too.

## Test
The same test, which now makes such copies without a pause while it plays. Without the fix it failed in 3 runs of 5.
