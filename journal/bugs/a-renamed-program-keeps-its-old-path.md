# A program that another node has renamed keeps its old path in `/proc`

**Open.**

## How it showed

Found by an independent tester. One node ran a program, and another renamed it. `/proc/PID/exe` gave the old path. Once that name had been looked up it also said "(deleted)", even after a `stat` of the new one. A rename on the same node, or on tmpfs, gives the new path.

## Cause

The link goes by the kernel's dentry, which nodes move only for a directory.

## What was tried

No fix was built. [The only way to move a file's dentry](../decisions/what-fuse-forces-on-names.md) would narrow this, and could stall the whole mount.

## Test

[renamed_program.py](../../tests/known-bugs/names/renamed_program.py) is expected to fail.
