# A caller from outside the node's container is refused what its groups allow

**Ended by a rule:** such a caller is [not served](../decisions/single-user-mounts.md), unless he is the node's own user. The fix below has been taken out.

## How it showed

A process on the host that reaches a container's mount through `/proc/PID/root` got `EPERM` for a `chown` to one of its own groups, and `EACCES` for its team's files.
The tests for this had counted the node's refusal to mount as a pass, and so had never run.

## Cause

A request from outside the node's PID namespace names no thread, so the node cannot read the caller's other groups. It refused whatever depends on them.

## Fix

[The kernel now checks first](kernel-allows-without-asking.md), and the node knows by what. If only one group has the right, a caller that has got this far is in that group. If only the others have it, he is in none
(`Permissions::memberships_needed`). A `chown` to a new group shows the same. The node's check then runs on those facts.

If several groups have the right, the verdict does not say which he is in. It then stands by itself, provided that the mode, the owner and the ACL under the lock are those that the kernel went by (`Caller::was_allowed`).

## What was tried

The same rule lets a capability to read, write or search count, but not for a file without an ACL whose mode or owner has changed: the kernel may have [read that mode without its ACL](a-check-went-by-a-mode-without-its-acl.md).
It cannot show a capability to act as an owner. The kernel may have let the call through because it still took the caller for the owner, and the request does not say which.
The node refuses a mount that would propagate out of its namespace, so it takes root to get there.

## Test

`a_node_that_cannot_see_a_caller_lets_in_only_its_own_user`, in `tests/exactness/rights.rs`.

## Cost

Such a verdict cannot be forwarded to a directory's owner, so a call that would be takes the directory's lock instead.
