# A node's slow exit passed for a crash

**Fixed.** A test of something else met it once, on a machine with four times as many busy threads as cores.

## How it showed

A node with `--rejoin` logged that it had unmounted and left. Its supervisor then said "the node has ended without leaving", and exited with 1.

## Cause

The supervisor can see that its node has ended before the kernel gives it the status. It waited 0.1 s for that, and then took the node for killed. A node sent word of how it ends only where it exits at once, and not when it returns from `main`.

## Fix

A node sends that word whenever its session has ended (`Link::announce_exit`). The wait now decides only about a node that has said nothing, which has crashed.

## Cost

One message.

## Test

`a_clean_leave_counts_though_the_nodes_status_comes_late`, in `tests/rejoining/supervisor.rs`. It holds the status back by tracing the node.
Its first version passed without the fix: after an `umount` the supervisor starts a successor, which finds no mount and ends well. Only a supervisor that was told to quit gives the error, so the test sends `SIGTERM`.
