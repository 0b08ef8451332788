# A stranger's refused `chown` removes a file's capabilities

**Open.**

## How it showed

Found by an independent tester. A user called `chown(-1, -1)` on root's file of mode 4755. He got `EPERM`, and `security.capability` was gone. On tmpfs it stays. A `chown` that names a user or a group leaves it here too. Without the bit, `chown(-1, -1)` succeeds and removes it on both.

## Cause

Presumably the kernel removes the attribute first, since it leaves the set-ID bits to the node, and only [the node refuses the call](a-chown-of-nothing-kept-the-set-id-bits.md).

## What was tried

No fix was tried.

## Test

[capabilities.py](../../tests/known-bugs/names/capabilities.py) with `chown` is expected to fail.
