# After a killed rename of a directory, calls on its new name said ESTALE

## How it showed

In 7 of 5,000 seeds of `--syscalls --kills all`.

## Cause

The rename was made, but its killed caller was answered `EINTR`, so the kernel moved no dentry. The node gave the inode its new name all the same, until the other nodes had heard of the move.
A lookup meanwhile was answered with that inode. The kernel then tries to move the dentry itself, and fails if another rename is under way (`__d_unalias`).

## Fix

The node's record of names follows what the kernel was told. A rename that was abandoned before it was made is treated as another node's. A caller that is killed after that is told of success.

## Test

`a_directory_whose_rename_was_killed_is_found_under_its_new_name`, in `tests/recovery/killing.rs`.
