# A killed job waited behind its node's own walk

## How it showed

`busy_jobs_that_are_killed_in_an_outage_leave_every_node_with_the_same_files` failed about once in 300 runs: a killed job did not end while the disk was stalled.
With more renames of directories it was one outage in 50. Each time the job slept on a directory's lock, and a thread of the node's called `follow` waited in `fuse_lookup`.

## Cause

A node follows a directory that another has moved by walking to the new name on its own mount. The kernel keeps the parent locked during that lookup (`lookup_slow`),
and no signal ends a wait for that lock. A program's lookup is abandoned when the program is killed. Nobody kills a walk, so its lookup waited for as long as the disk was away.

## Fix

A walk's lookup is abandoned after 200 ms, plus the time that it took to find the path, so that a walk still gets through where every name is slow to come.
Walks in one directory share that time. The walk is then tried again, and begins by finding the path, which holds no lock in the kernel.
An abandoned lookup no longer gives a name to any inode.

## Test

`a_job_can_be_killed_behind_a_walk_of_its_nodes_own`, in `tests/recovery/killing.rs`. When a killed job does not end, the tests there now print where every job and node waits.

## Cost

A walk that meets a stall is repeated. A killed job may wait 200 ms more for each directory in which one is held up, and longer if that walk's path had been slow to find.
If every lookup took over 200 ms while the path was quickly found, the move would not be followed until that ended. Only a failpoint has brought that about.
