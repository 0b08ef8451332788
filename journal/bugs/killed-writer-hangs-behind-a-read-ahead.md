# A killed writer hung behind a read-ahead while the disk was away

## How it showed

One job read a file and another wrote to it, during an outage. Both were killed, and the writer stayed in state D until the disk came back.
`busy_jobs_that_are_killed_in_an_outage_leave_every_node_with_the_same_files` failed now and then for this reason.

## Cause

A read-ahead keeps its pages locked until it is answered. Nobody waits for it, so the kernel sends no `INTERRUPT`, and the node never let it go.
A write or a truncation waits for those pages, and no signal ends that wait.

## Fix

The node watches the sender of every slow `READ` into the page cache. Once that sender is killed or has ended, reaped or not, the request fails.
That harms nobody: whoever needs one of the pages asks for it again. The request also leaves the list of locked pages at once,
since the next reader may fill them. A first attempt left it there, and one run in 340 hung.

## Test

`a_writer_can_be_killed_behind_the_read_ahead_of_a_job_that_has_ended`, in `tests/recovery/killing.rs`.

## Cost

A look at `/proc` every 200 ms for each read that has waited that long.
