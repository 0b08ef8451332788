# Calls went by the dentry of a directory that another node had removed

## How it showed

- A directory was moved and then removed before a slow node had followed. There `..` led to its old parent for good, so `rm -r ../tmp` removed another job's files.
- A rename of a directory into an open one that another node had removed from it said `EINVAL`, where a local file system says `ENOENT`.

## Cause

The kernel has not marked such a directory dead, and a directory without a name cannot be followed. `follow_dotdot` and `lock_rename` go by its dentry.

## Fix

The kernel asks for a directory's attributes before it walks from it. If those show no links, the node looks at the caller's system call (`pass_through_removed`, in `fuse/src/calls/removed.rs`).
A call that may walk `..` gets `ESTALE` if the directory's last parent is another than the kernel's. Any other rename gets `ENOENT`, unless the directory is one that it has just looked up.

The last parent of a freed directory is known [as long as its attributes are](a-removed-fifo-shows-old-attributes.md).

## Test

`a_directory_that_is_moved_and_removed_before_its_node_has_followed_does_not_lead_to_its_old_parent` and `a_directory_cannot_be_moved_into_one_that_another_node_has_removed_from_it`, in `tests/coherence/removing.rs`.

## Cost

Each look at a removed directory reads `/proc`, and its attributes are not cached.

## What is left

A review found that the rename still says `EINVAL` if the directory is among the last two names that its thread has looked up, though in an earlier call: an `open` with `O_PATH` will do.
The node cannot see where one call ends and the next begins, so it takes the directory for the rename's source. The call fails either way, and no fix was tried.
`a_thread_that_has_just_looked_a_directory_up_cannot_move_its_parent_into_it_once_it_is_removed` is expected to fail.

## A false `ENOENT` for a private inode

**How it showed.** In `--syscalls` seed 745 at `7b8921b5`, a rename of a directory said `ENOENT`, though another node had only replaced its source.

**Cause.** Its thread still counted as retrying, so its lookup of the source gave a private inode. The record of a thread's lookups did not say which inode that was.
When the kernel then checked the right to write the source's `..`, the removed directory passed for one in which the call had started.

**Fix.** The record names a private inode too (`Sighting::Private`). The rename goes on, and moves what has the name by then.

**Test.** `a_second_try_moves_the_directory_that_has_replaced_its_source`, in `tests/coherence/removing.rs`.
