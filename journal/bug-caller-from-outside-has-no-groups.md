# A caller from outside the node's container is refused what its groups allow

**Open where an ACL allows several groups.**

## How it showed

A process on the host that reaches a container's mount through `/proc/PID/root` got `EPERM` for a `chown` to one of its own groups, and `EACCES` for its team's files.
The tests for this had counted the node's refusal to mount as a pass, and so had never run.

## Cause

A request from outside the node's PID namespace names no thread, so the node cannot read the caller's other groups. It refused whatever depends on them.

## Fix

[The kernel now checks first](bug-kernel-allows-without-asking.md), and the node knows by what. If only one group has the right, a caller that has got this far is in that group. If only the others have it, he is in none
(`Permissions::memberships_needed`). A `chown` to a new group shows the same. The node's check then runs on those facts.

## What was tried

If several groups have the right, the verdict does not say which he is in. To take him for a member of all would let him through after one of them has lost it, so he is refused. Capabilities are not inferred either.
The node refuses a mount that would propagate out of its namespace, so it takes root to get there.

## Test

`a_callers_other_groups_count_wherever_it_runs` and `a_new_owner_is_obeyed_at_once`, in `crates/cli/tests/exactness/rights.rs`.
`a_caller_outside_its_nodes_container_may_use_a_file_that_is_open_to_several_groups` there is expected to fail.
