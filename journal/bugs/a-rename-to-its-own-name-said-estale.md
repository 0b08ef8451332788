# Renaming a directory to its own name said `ESTALE`

## How it showed

Found by the simulator: seed 61036989 of `--syscalls`, on `e2fdc14`. Another node had just moved the directory's parent.

## Cause

The kernel had two inodes for the parent, and each path of the rename found another. So it did not see that there was nothing to do, and would have marked the target dead. The node sent the call back, rightly.
The second try is to find a private inode under the target's name, but not under a like name that the first has used for something else (`fuse/src/calls/retries.rs`).
The source passed for such a name, since its parent was another inode. In the second try the two paths found the parents the other way round, and the call was sent back again.

## Fix

Those names are told apart by their directories, and not by the kernel's inodes of them (`Adapter::second_try`).

## Test

`a_directory_is_renamed_to_its_own_name_whichever_inode_of_its_parent_each_path_finds`, in `tests/coherence/retrying.rs`.

## Cost

None.
