# A file's only writer is barred in an append that comes in pieces

Found by a tester (a model). Kills barred 7 of 48 jobs that each appended 1 MiB at a time to a file of their own. `fs.fuse.max_pages_limit` was 256. The packages' setting was not tried.

## Cause

The node writes the whole call at its first piece. A successor would write the later pieces again, so `expect_pieces` in `fuse/src/calls/placing.rs` staked the job until the last is answered.

## Fix

The tables name the call that was written ahead, by its thread and that thread's count of finished writes (`takeover/ahead.rs`). A successor only answers its other pieces. The stake remains for a kernel that keeps no such count.

To fail those pieces would not do: the call would return a short count, and its program would write the rest again.

## Test

`a_lone_appender_outlasts_a_kill_between_its_pieces`, which was expected to fail.
