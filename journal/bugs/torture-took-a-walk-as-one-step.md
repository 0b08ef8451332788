# Torture took the walk of a deep path as one step

## How it showed

In 18 minutes on 64 nodes (seed 20270105), two walks to `name.N/d/e/leaf` said `ENOENT`, though `name.N` had a tree throughout. Each took over 1.4 s.

## Cause

The check was wrong. A walk entered the tree, which was then exchanged with another, removed under its new name, and emptied. The record shows all
three for the first walk. For the second it quotes only the removal, but the trees under the two names had traded places. A path is resolved one name at a time on any
file system: `stat` of a long path on tmpfs says `ENOENT` too, beside a loop that does the same.

## Fix

If a history has no order because of such a walk, the checker takes the walk to have found its first name in use, and searches again. It does so only if, while
the walk ran, an exchange took the tree from that name, and a removal of a name that the tree can have reached has returned and been synced. The report counts these walks.

## Test

`a_walk_may_find_no_leaf_only_if_its_tree_was_exchanged_and_felled_while_it_ran`, in `tools/torture/src/check/tests.rs`, with the nearest histories that must still fail.
