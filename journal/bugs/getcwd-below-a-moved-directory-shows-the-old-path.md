# `getcwd` below a moved directory shows the old path while a parent is busy

**Open.**

## How it showed

Found by an independent tester, with no fault. Six jobs on one node made and removed files in a directory. Another node moved a subdirectory out of that. Further down, `getcwd` on the first node gave the old path after 9 renames of 10, until the jobs stopped.

## Cause

The kernel moves a dentry only if it gets the parent's lock at the first try. When it cannot, the node hides the moved dentry. But `getcwd` fails only if the working directory's own dentry is hidden, and not one above it.

## What was tried

[The mover now asks again](an-exchange-returned-before-a-path-was-back.md) for 2 s, where it gave up after 0.2 s. That hardly helps under this load: it was 10 renames of 10 before.
A rename of the node's own would wait for that lock, but [holds up the whole mount](the-parent-of-a-moved-directory-is-out-of-reach.md). To hide every dentry below was not tried.

## Test

[path_below_a_moved_directory.py](../../tests/known-bugs/names/path_below_a_moved_directory.py) is expected to fail.
