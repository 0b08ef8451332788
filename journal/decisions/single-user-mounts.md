# A node that cannot see every caller serves one user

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
