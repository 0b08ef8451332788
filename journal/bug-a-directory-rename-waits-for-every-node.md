# The rename of a directory waits for nodes that have never touched it

**Open.**

## How it showed

With one node paused, the other renamed a directory in a tree of its own. That took 0.501 s, and the next rename no time. Only calls on what a dead node held should wait.
Meanwhile the kernel keeps both parents locked, and for a move between two directories also holds up every other such move on that mount.

## Cause

It is the price of [following moved directories](bug-a-moved-working-directory-kept-its-old-place.md). Nothing says which nodes have a program in a directory, so all are asked.
One that does not answer is given half a second, once. One that answers that it is still following is asked ten times, which takes two seconds.

## What was tried

Nothing that ends it. Without the wait, `rm -rf ../tmp` can remove the wrong files just after the rename has returned, which is worse. A lock for each directory in a kernel's cache would say whom to ask.

## Test

`a_move_does_not_wait_for_a_node_that_has_never_touched_the_directory`, in `crates/cli/tests/moving.rs`, is expected to fail.
