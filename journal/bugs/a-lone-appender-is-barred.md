# A file's only writer is barred in an append that comes in pieces

Found by a tester (a model). Kills barred 7 of 48 jobs that each appended 1 MiB at a time to a file of their own. `fs.fuse.max_pages_limit` was 256. The packages' setting was not tried.

## Cause

The node writes the whole call at its first piece. A successor would write the later pieces again, so `expect_pieces` in `fuse/src/calls/placing.rs` stakes the job until the last is answered.

## What is left

It is open, and no fix was tried. The tables would have to tell the successor which pieces are written already. Without the stake, bytes would be doubled silently.

## Tests

`tests/rejoining/bystanders.rs` has one that is expected to fail.
