# `up` hid that it killed nodes

**Fixed.**

## How it showed

An independent tester saw it in the code. `allmend up` ended with status 0 and said nothing after it had killed nodes that did not leave, though their last writes may be lost.

## Cause

Nothing recorded the kill.

## Fix

It names the processes that it had to kill, and fails.

## Test

`up_fails_if_it_has_to_kill_a_node` in `tests/commands/mounting.rs`.
