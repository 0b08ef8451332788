# A test killed a job that was already exiting

## How it showed

`a_job_that_waits_for_a_dead_disk_can_be_killed_and_changes_nothing_afterwards` gave up waiting for a job, once, on a loaded machine. A pause of a second before the disk is stalled repeats that.

## Cause

The test has another node take each lock, and relies on that node needing the disk to hand it back. After a checkpoint it does not, and the inode comes with the lock.
The job's call then succeeded, and the job exited by itself. Its last `close` waited for the disk, as it must, and no signal ends a process that is exiting.

## Fix

The test holds the other node's handoffs until it has killed the jobs.

## Test

That one, in `tests/recovery/killing.rs`. It now passes with the pause too.
