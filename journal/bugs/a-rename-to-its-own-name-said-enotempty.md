# Renaming a directory to its own name said `ENOTEMPTY`

## How it showed

Found by the simulator, in 14 of 30,000 seeds with `--syscalls`. The directory was not empty, and another node had just moved it or its parent.

## Cause

[An earlier fix](a-failed-rename-detached-mounts.md) gives no private inode to a target that cannot be removed, and fails the call for that reason if it would be sent back again.
But a rename onto its own name removes nothing. It reaches the node only if the kernel has found two inodes under that one name, and it then needs the private inode in order to succeed.

## Fix

Such a rename is never given that refusal. It is sent back, and its second try gets a private inode whether the directory is empty or not. The caller's right is still checked.

The first guess was that the rename itself had always been sent back. In four of the five seeds that were traced it was a lookup, which the kernel repeats without using up its second try.

## Test

`a_directory_that_is_not_empty_is_renamed_to_its_own_name_too`, in `tests/coherence/retrying.rs`.

## Cost

Such a rename detaches the mounts inside the directory, as another node's move of it does anyway.
