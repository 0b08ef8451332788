# An open directory keeps its old path after another node has moved it

**Open.**

## How it showed

`/proc/self/fd` shows the old path, even after the new one has been looked up. Calls through the descriptor work.

## Cause

The new name gets an inode of its own, so that a lookup never waits for the old parent's lock. The open directory's dentry stays where it was.

## What was tried

Nothing yet.

## Test

The end of `a_path_leads_through_a_moved_directory_whose_old_parent_is_locked`, in `crates/cli/tests/renaming.rs`, is expected to fail.
