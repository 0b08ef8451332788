# Before Linux 6.9 a takeover failed reads, and kept killed jobs waiting

Found by a tester (a model).

## How it showed

With `--rejoin --oldest-kernel`, a job that only read got `ENOTCONN` at the first kill of its node. And a killed job with an open file did not end until a successor had joined.

## Cause

Such a kernel never sends a request again. The node copied each to the tables only when it admitted it, which could be long after the `read`. A successor that had not joined read none, for fear of losing them.

## Fix

The kernel itself puts the first 1.5 KiB of each request in the shared memory, and the copy is made before the next `read` (`device/copies.rs`). A successor reads in the same way.
A longer request, which is a change, still fails if the kill comes within its own copying.

## Cost

On those kernels the node's own calls are copied too. That was not measured.

## Test

`on_the_oldest_kernel_no_kill_fails_a_read` and `on_the_oldest_kernel_too_a_killed_job_ends_while_there_is_no_node`.
