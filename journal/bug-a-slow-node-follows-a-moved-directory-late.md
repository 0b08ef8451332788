# A slow node follows a moved directory late

**Open.**

## How it showed

It is what is left of [the moved working directory](bug-a-moved-working-directory-kept-its-old-place.md). `..` leads to the old parent until the node has followed, and `getcwd` fails
with `ENOENT` while it does so. That outlasts the rename in these cases:

- The node is paused or cut off, takes over half a second to answer, or over two seconds to follow. It follows as soon as it can. The mover counts these as `moves_unconfirmed`.
- The node is renaming a directory too. The other rename then waits for only 20 ms, since each may hold the kernel's locks that the other's walk needs.
- The renaming node dies between its commit and its message, or runs an older release. Then nobody follows.
- The directory has left the subtree that is mounted, or the mount is no longer at its path.
- The node cannot walk the new path: something is mounted on the way, or it runs as a user who may not search there. It does not try again.
- The program has entered the directory during the move, with a lookup that three moves in a row have crossed.

A directory has one dentry. So whoever enters it by its new name before the node has followed those who were in it has the right `..`, but no `getcwd` until he enters it again.

With several directories moved every few milliseconds on five nodes, under faults and on a busy machine, 16 calls through `..` were stale after the rename had returned, and 256 `getcwd`s failed.
The three stale ones that were looked at followed renames of 40 to 50 ms, which points to the second case.
Some may have been [entered during their move](bug-a-directory-entered-during-its-move-kept-its-old-place.md): since that was mended, one such run of 73,000 calls had no stale `..`, and 63 failed `getcwd`s.

When two nodes shuffled ten nested directories 100 times a second and kept opening them, all 573 descriptors had the right `..` afterwards, and 176 had no path.

## Cause

No lock says which nodes have a program in a directory, since the kernel does not say that either. No request or notification lets a node refuse `..`.

## What was tried

Waiting for every node is exact, but then one dead node stops every rename of a directory until it is fenced, whatever it has touched. A lock that each node holds for every directory
in its kernel's cache would confine that to the nodes that matter, and would let a survivor repeat a dead node's message. It has not been built.

## Test

`a_directory_has_its_new_parent_when_the_move_returns_however_slow_its_node_is`, in `crates/cli/tests/moving.rs`, is expected to fail.
