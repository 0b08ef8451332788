# A node that cannot see every caller is refused

At first it served one user. [The last section](#then-the-refusal) says why that ended.

## The problem

A FUSE request names a user, one group and a thread. The node reads the rest from `/proc`, and opens its own inodes by handle to make the kernel store a new mode. Three kinds of node could not:
an ordinary user's, one in a container without `CAP_SYS_PTRACE` or `CAP_DAC_READ_SEARCH`, and any node for a caller outside its PID namespace. Each guessed in a way of its own, and each guess had its bug:
[a check went by an old mode](../bugs/a-users-mount-goes-by-an-old-mode.md), [a capability did not count](../bugs/caller-from-outside-has-no-groups.md), and [a stranger's `chown` succeeded](../bugs/a-chown-of-nothing-kept-the-set-id-bits.md).

## The options

| option | outcome |
|---|---|
| Infer groups from the kernel's verdict | It was what we had. It cannot show a capability to act as an owner, and it made the second check rest on the first. |
| Refuse each call that is in doubt | In an earlier trial 27% of plain concurrent saves got `EIO`. |
| Refuse to mount | It would also delete the lull, the lookups by name and most of `spare.rs`. But `scripts/run` would fail for an ordinary user and in a default container. Not built. |
| Mount, and serve only the node's user | Chosen. That user can read the disk's secret, so no answer can give him a right that he lacked. |

## How

`mountpoint/audience.rs` decides, and the kernel enforces it: the mount lacks `allow_other`. That costs nothing per request.

A PID namespace is no reason for that, since a node and its jobs often share a container. A caller from outside shows as thread 0, and the node refuses it unless it has the node's own user id: one comparison for each request.
Requests on an open file pass. They must, since write-backs and releases name no sender, and the kernel's own rule lets them pass too.

`memberships_needed`, `Caller::was_allowed`, the notes of what the kernel had let pass, and the reading of `/etc/fuse.conf` are gone.

## What stays

A single-user mount still cannot see some of its own user's calls, so the lull and the other fallbacks stay for it, with their known issues. None of them is a matter between two users any more.

## Test

`a_node_that_cannot_see_a_caller_lets_in_only_its_own_user` and `a_node_that_serves_one_user_says_what_it_lacks`, in `tests/exactness/rights.rs`.
`an_ordinary_users_mount_serves_nobody_else_whatever_fuse_conf_allows`, in `tests/commands/installing.rs`.

## Then the refusal

Serving one user ended the gains of rights, but not the wrong answers. Ten rows of the known issues needed such a node, and in four it lost an append or answered wrongly in silence. No farm can use a mount for one user.
So a fresh mount now fails before it touches the disk (`privileges.rs`), and `scripts/run` uses `sudo`. Gone are `fusermount3`, the lull, the lookups under a 256-byte name, the search of callers' descriptors for an inode,
the clone of a mount in a user namespace, and the rule by which an untraced write passed for a save. A write in doubt by a hidden caller now fails.

My first check of the right to trace was to read `/proc/1/syscall`. On the test machine root may trace every job but not that process, so it would have refused a sound node. The check goes by capabilities, Yama and a trial of `open_by_handle_at`.
It cannot foresee a security module that hides some callers.

### A single hidden caller

Three requests each stand for two calls: a write that is not at the end, a truncate through a descriptor to a size that the kernel has just had, and a `SETATTR` that names nothing.
Each had its own guess for a caller whose system call cannot be read, and each guess had a corner: [an append](../bugs/long-append-by-flag-overwrote-itself.md), [a cut](../bugs/failed-aio-truncated-appends.md) and [a `chown`](../bugs/a-chown-of-nothing-kept-the-set-id-bits.md).
There was a fourth that no list had: an overtaken `RWF_APPEND` landed on zeros that another node had appended.

Now one rule holds (`expect_visible`): **where the node has had to look, and may not, the request fails.** The look is the one that was there, and is made only after the look at the call has shown nothing.

| Option | Outcome |
|---|---|
| Refuse a hidden caller's `open` for writing | Not built. It takes a new look in every such `open`. |
| Let a hidden `ftruncate` succeed if the size is right already | Not built. It would either stamp no time, or let a failed write free what `fallocate` has set aside. |
| Fail the request | **Chosen.** Such a program loses shared logs, and `ftruncate` to 0 of an empty file. Its own logs, `O_TRUNC` and plain writes go on. |

The rule also covers the look by which [a write of many segments](../bugs/scattered-write-is-torn.md#a-hidden-caller) is kept whole. So on a kernel that cuts writes, most of such a program's fail after all.

A refused truncate used to leave its size in doubt, so the program's own `ftruncate` to that size failed next, and a test was loosened to pass. But the refused call held the inode's lock, so any later one finds the present size. The node now knows that, and the test is as it was.

### Callers outside the PID namespace

Their requests name the thread 0. So do releases and write-backs, and in a container all of the kernel's threads.

| Option | Outcome |
|---|---|
| Refuse a node outside the first PID namespace | Not built. A node and its jobs often share a container, and every test does. |
| Refuse every request of thread 0 | Not built. Write-backs and loop devices would fail. |
| Pass what gives something up, and as root what the kernel sends for an open file | The first choice, which kept loop devices working. But root could use a descriptor that he was handed. His `writev` could be torn, and the node took his replies for stored after 0.2 s. |
| Pass what gives something up, write-backs, and root's reads | **Chosen.** Nothing is left that stores a size or attributes. A loop device on a file of the volume now needs a node with the host's PIDs. |

A refused lookup of a name that the kernel has makes it drop the dentry, with the mounts below it and the jobs' `getcwd`. A monitoring agent on the host could do that through `/proc/PID/root`.
`fuse_dentry_revalidate` spares the dentry only after `EINTR`, which programs repeat for ever, and `ENOMEM`. So that lookup says `ENOMEM`.

### Mounts that are running

To refuse a successor would fail the jobs that `--rejoin` is there to save. So it goes on, and raises an alert (`env/src/refusals.rs`): a line in the log, a metric, and the reason in `allmend top`. `allmend status` reads only the disk, and does not show it.
A word in the tables says whether the mount has refused from its start. If not, root is still served from outside. The deleted fallbacks are not kept for such mounts: one without file handles cannot lower an open file's size, and fails the calls that need that.

The tests are in `tests/exactness/refusals.rs`, and `whoever_cannot_mount_is_told_what_to_do_before_the_disk_is_touched`. They replace those named above.
