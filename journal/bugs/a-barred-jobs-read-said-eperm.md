# A barred job's read said `EPERM` for `EIO`

## Cause

To let a read through the [gate](../decisions/read-gate.md), the kernel opens its file in the node's name, and fails the read with `EPERM` if it cannot. A successor disowns the inodes that a barred job can store to,
and answered every request for those with `ESTALE`, its own `OPEN` too.

By reading there were two more ways to fail that open, for any job. A fenced node exited without waiting for its gate's last call, and a successor failed all of its predecessor's requests.

## Fix

The node's own open needs no inode, and succeeds whoever answers it. A node that is to be succeeded waits for its gate's last call, for up to 2 s.
A `kill -9` between the kernel's sending that request and the node's reading it still ends it, and so fails that one read.

## Test

`a_barred_jobs_read_that_has_waited_at_the_gate_says_eio` in `tests/rejoining/jobs.rs`. The other two ways have none.
