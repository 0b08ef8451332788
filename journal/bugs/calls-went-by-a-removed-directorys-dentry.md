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
