# A node that leaves uncovers its mount point to running jobs

**Open.**

## How it showed

`docs/operations.md` listed it. The test sends `SIGTERM` to a node whose mount is in use, and then saves a file by its full path.

## Cause

A node that leaves detaches its mount even if that is busy, as `umount -l` does. A node that dies leaves a mount that fails every call.

## What was tried

Nothing yet. Leaving a busy mount in place, dead, would mend it, but changes what `SIGTERM` leaves behind for every script that stops a node.

## Test

`a_job_that_outlives_its_nodes_leave_saves_nothing_in_the_bare_directory`, in `crates/cli/tests/open_bugs.rs`, is expected to fail.
