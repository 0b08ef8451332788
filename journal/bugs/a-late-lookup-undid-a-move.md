# A lookup that was answered late left a directory in the wrong place

## How it showed

In the simulator (`--syscalls`, seed 60005836) a `rename` said `ESTALE`, though the node had sent no such reply. On a real mount, `..` could lead to a parent that the directory had left.

## Cause

A lookup was given a moved directory's inode, so that the kernel would move its dentry. The node noted that, and then waited until the kernel had stored the directory's new mode. Meanwhile its own walk put the dentry
right, and it counted the matter as closed. The reply then moved the dentry again. Each later lookup of the true name had to move it back, which the kernel cannot do during a rename (`__d_unalias`).

## Fix

The node notes the fetch in the same turn as it replies (`note_fetch`), and does so for any directory that has lost that name while the lookup waited.

## Test

`a_lookup_that_is_answered_late_leaves_no_directory_in_a_place_that_it_has_left`, in `tests/coherence/moving.rs`.
