# The rename of a directory waited for nodes that had never touched it

## How it showed

With one node paused, the other renamed a directory in a tree of its own. That took 0.501 s. Only calls on what a dead node held should wait.

## Cause

It was the price of [following moved directories](a-moved-working-directory-kept-its-old-place.md). Nothing said which nodes have a program in a directory, so all were waited for.

## Fix

While its kernel has a directory that another node made, a node pins a key that stands for that (`Lock::Presence`). Nobody takes it exclusively. A mover that has not heard from everybody within 5 ms
asks the key's keeper who is listed, and waits only for those and for the directory's creator, and only until they count as silent. If nobody has ever asked for the directory it waits for none.

The pin is taken in the background, so a node that has met the directory a moment ago may not be waited for. It is told all the same, and `..` does not depend on it.

## Test

`a_move_waits_only_for_the_nodes_that_have_touched_the_directory`, in `tests/coherence/moving.rs`.

## Cost

A lock request, and a place among the cached locks, for each directory of another node's that the kernel learns of. Nodes that speak an older protocol than 6 are always waited for.
