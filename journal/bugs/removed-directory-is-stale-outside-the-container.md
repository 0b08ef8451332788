# A removed directory says ESTALE to a caller outside the node's container

## How it showed

The node has a PID namespace of its own. A program outside it has a directory open, which another node removes. Once that has been freed, `fchdir` and `access` say `ESTALE`,
where a local file system lets the program in. [Other callers get the right answer](removed-files-that-were-in-use-said-estale.md).

## Cause

A call that has come by a path must be sent back, since the name may lead to another directory by now. The node tells that from the thread's last lookup. All such callers have the id 0, so each is taken to have come by a path.

## Fix

[The kernel checks permissions](kernel-allows-without-asking.md), so these calls send a `GETATTR` and no `ACCESS`. That was already answered for a removed directory that is open.

## Test

`a_caller_outside_its_nodes_container_may_enter_an_open_directory_that_was_removed_elsewhere`, in `tests/exactness/names.rs`.
