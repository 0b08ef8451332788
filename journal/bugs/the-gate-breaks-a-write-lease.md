# The read gate breaks a write lease, and fails the read

**Open.** It came with the gate, after `4eb8f01`.

## How it showed

An ordinary user's job took a write lease (`F_SETLEASE`) on a file, and read it while its node was paused for a second. It got `SIGIO`, and the read said `EPERM`. Thirteen other kinds of read went on unharmed.

## Cause

To hand a read that [the gate](../decisions/read-gate.md) holds up to the node, the kernel opens its file (`fanotify_read`). That open breaks the lease, and fails since it may not block. The kernel then denies the read.

## What could be done

None of these has been built.

- An open that may block would wait 45 s for the lease's holder, who is asleep in that very read.
- `fanotify_init` takes no `O_PATH`, and a group that reports file handles gets no permission events.
- To close a group lets its reads go on with no open. The node would have to make a new group after each lapse and pass it to the watchdog. It would still learn of each bind mount only by taking an event.

A probe on tmpfs under 7.3 tried the last two. `O_PATH` and the access mode 3 both give `EINVAL`. To take the event gave `SIGIO` and `EPERM`. To close the group let the read go on within 8 ms, with its lease whole.
So that route works for a lapse, and is still to be built. For a new bind mount it does not: only the event's descriptor says which mount to mark.

## Test

`a_read_that_the_gate_holds_up_keeps_its_write_lease`, in `tests/open_bugs.rs`, is expected to fail.
