# A rename that failed detached the mounts in its target

## How it showed

A tester (a model) had an ordinary user rename a directory onto one of root's, which was not empty. He got `ENOTEMPTY`, and root's tmpfs inside was gone. Another job had replaced the source since he had looked at it.

## Cause

The call was sent back, and a second try finds a private inode under its target's name, which the kernel may mark dead. To get it, the kernel drops the directory's dentry, with all mounts below. That was withheld only from a caller who lacked the right.

## Fix

No private inode is given for a directory that is going to stay: one that the caller may not remove, one that is not empty, or one that cannot be read.
If another node then displaces that directory too, the call gets the refusal that was true at its lookup, and no second `ESTALE`.

A first version counted a directory that had just been removed as one that cannot be read, and so refused renames that should have succeeded.
To send this one case back with no private inode would have left the other two ways of being sent back.

## Test

`a_rename_that_is_sent_back_and_then_refused_leaves_the_mounts_in_its_target`, in `tests/coherence/removing.rs`. The test after it guards the case of two rivals.

## Cost

Such a second try lists the target's first name.
