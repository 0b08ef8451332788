# On a slow node `..` led to a moved directory's old parent

## How it showed

It was what was left of [the moved working directory](a-moved-working-directory-kept-its-old-place.md). `..` led to the old parent after the rename had returned on a node that was slow, cut off or
renaming a directory itself, and for good if the mover died before its message. `getcwd` failed during every move, and for good after a late lookup of the old name, or for whoever entered meanwhile.

## Cause

All rested on a message that nobody could wait for without limit. The node began by dropping the dentry, and a lookup of the new name got a second inode, of which only one can have the name.

## Fix

Four rules, in `fuse/src/calls/moves.rs`:

1. The kernel checks the right to search a directory before it walks `..`, and asks for its attributes to do so. Those name the parent, and rest on the lock that a move takes.
   If the kernel has another parent, the answer waits until it has followed. If it cannot, the answer is `ESTALE`.
2. The dentry is moved without being dropped. Only a node that has not followed within 0.2 s drops it, so that `getcwd` does not show the old path. A mover says beforehand what it is about to move,
   and if it dies the others look for themselves.
3. A dentry that a lookup of the old name has made the kernel drop is put back.
4. A lookup of the new name gets the same inode, if its call can start again.

A call may hold a lock that following takes. So after 0.1 s it [goes on if it walks no `..`](a-job-stood-still-in-a-moved-directory.md), and is otherwise sent back.
[What `getcwd` can still get wrong](getcwd-on-a-paused-node-shows-the-old-path.md).

## Test

In `tests/coherence/moving.rs`: `a_directory_has_its_new_parent_when_the_move_returns_however_slow_its_node_is`, `a_directory_that_has_left_the_mounted_subtree_…`, `a_directory_has_a_path_at_every_moment_of_its_move`,
`a_directory_is_followed_although_its_mover_dies_…`, `a_look_at_the_old_name_…` and `whoever_enters_a_directory_before_its_node_has_followed_…`.

## Cost

A new message in version 6 of the protocol, and a second round trip for the rename of a directory that another node has asked for. Every node whose kernel has it walks to it, even if no program there uses it. Walks of `..` from a moved directory wait until it is followed, which needs the locks
of the directories above its new place. In one that cannot be followed they fail: [see when](the-parent-of-a-moved-directory-is-out-of-reach.md).
