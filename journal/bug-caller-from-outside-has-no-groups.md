# A caller from outside the node's container is refused what its groups allow

**Open.**

## How it showed

A process on the host that reaches a container's mount through `/proc/PID/root` got `EPERM` for a `chown` to one of its own groups.
The tests for this had counted the node's refusal to mount as a pass, and so had never run.

## Cause

A request from outside the node's PID namespace names no thread, so the node cannot read the caller's other groups. It refuses whatever depends on them.

## What was tried

Nothing yet. The node already refuses a mount that would propagate out of its namespace, so it takes root to get there.

## Test

`a_new_owner_is_obeyed_at_once`, in `crates/cli/tests/exactness/rights.rs`, expects those calls to fail.
