# `up` ends with status 0 though a node has died while leaving

**Fixed.**

## How it showed

Found by an independent tester. `allmend up` was told to stop, and its node was killed from outside before it had left. `up` ended with status 0.

## Cause

`Process::reap` reports only [a kill by `up` itself](up-hid-that-it-killed-nodes.md). It does not look at a node's exit status, so a node that fails by itself is hidden too.

## Fix

`up` names each process that was running when it was told to stop and did not end with status 0, and fails. It cannot learn the status of a node that was mounted by hand, which is not its child.

## Test

`up_fails_if_a_node_dies_while_it_leaves`, in `cli/tests/mounting.rs`.
