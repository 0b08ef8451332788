# The read gate breaks a write lease, and fails the read

**Fixed where `/proc` shows the lease.** It came with the gate, after `4eb8f01`.

## How it showed

An ordinary user's job took a write lease (`F_SETLEASE`) on a file, and read it while its node was paused for a second. It got `SIGIO`, and the read said `EPERM`. Thirteen other kinds of read went on unharmed.

## Cause

To hand a read that [the gate](../decisions/read-gate.md) holds up to the node, the kernel opens its file (`fanotify_read`). That open breaks the lease, and fails since it may not block. The kernel then denies the read.

## What could be done

- An open that may block would wait 45 s for the lease's holder, who is asleep in that very read.
- `fanotify_init` takes no `O_PATH`, and a group that reports file handles gets no permission events.
- To close a group lets its reads go on with no open. The node would have to make a new group after each lapse and pass it to the watchdog. It would still learn of each bind mount only by taking an event.

A probe on tmpfs under 7.3 tried the last two. `O_PATH` and the access mode 3 both give `EINVAL`. To take the event gave `SIGIO` and `EPERM`. To close the group let the read go on within 8 ms, with its lease whole.
That seemed to leave new bind mounts out, since only an event's descriptor says which mount to mark. But the lease's own descriptor says so too.

## Fix

Before it takes any read, the node looks for write leases on its file system in `/proc/locks`. If one is held through a mount that the gate is shut for, it makes a new group that is open for that mount, and closes the old one.
That look decides only how the reads are let go. The list names the lease's taker, who may have passed the descriptor on, as a review saw. Then every process is searched.

A group ends with its last descriptor, and the node, its watchdog and its supervisor each had one. They now share a socket that is connected to itself, with the group in flight in it. Each peeks when it needs the group, so the node alone can replace it, and tells nobody.

Three things in `fsnotify` shaped the rest:

- A read that is let go meets the groups that come later in the kernel's order, and sees no mark of its mount that is newer than itself. So it would be held again by the new group. That therefore takes the class that comes first.
  If the old one has that already, an interim group of the later class stands between the two.
- **The close of a group waits for every read that is waiting at an earlier one.** The first version closed it on the thread that served the new group, and hung for good beside a second reader. A thread apart now does that.
- The lease must be seen after the new group is made and before the old one ends, or a read that began in a pause would go on unchecked.

## The look was wrong in two ways

`a_read_that_the_gate_holds_up_keeps_its_write_lease` then failed in CI, once, and was taken for a flaky test. A tester (a model) found two bugs behind it, at `13624fb9`.

| The look for leases | Leases broken | With the fix |
|---|--:|--:|
| was out of date: the node was paused in it, and then took a read that had come since | 25 of 30 | 0 of 30 |
| missed the lease, with no fault: `/proc/locks` is read in several calls, and skips a line if an earlier lock ends between two | 56 of 1,200 | 0 of 1,200 |

So the node counts the waiting reads before it looks, and takes no more than those. It trusts only a list that came in one call, and only a mark that is as old as its group.
Both new groups are now made before either is used. If root has none to spare, the reads wait up to 3 s for one, where the lease used to break at once.

FUSE has no way to refuse leases, which would have been the simple fix: `F_SETLEASE` succeeds on a paused node, so it sends no request.

## Cost

Nothing on a read that is not held up. One that is waits for a reading of `/proc/locks` too, and for one of all the machine's descriptors if a lease is no longer with its taker, or that list has over 3 KiB. The last was not measured.

## What is left

- In any PID namespace but the first, `/proc/locks` hides a lease whose taker has exited or is outside. So is one that another thread takes on a descriptor whose read is waiting already.
- By reading, a node that dies between two system calls of a replacement can leave the socket to close its groups in the wrong order, which would hang the watchdog's exit.

## Test

`a_read_that_the_gate_holds_up_keeps_its_write_lease`, in `tests/coherence/silent_kernel.rs`: twelve new mounts and four pauses, beside another reader. Without the fix its first job dies of `SIGIO`.
The test after it has a lease that was passed on, and fails with `bc043f5e`.

`a_read_that_begins_after_the_look_for_leases_keeps_its_write_lease` and `a_write_lease_is_found_while_other_programs_take_and_end_locks` each failed 5 of 5 times without the count and the single call.
