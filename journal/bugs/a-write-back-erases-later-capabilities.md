# The write-back of an earlier store erases a file's capabilities

**Open.**

## How it showed

Found by an independent tester. A program stored to a shared mapping, set `security.capability` and called `msync`. The attribute was gone. It stays on tmpfs, and if `msync` comes first.

## Cause

From reading: a write-back is a write like any other to `Fs`, and each of those drops the capabilities.

## What was tried

No fix was tried.

## Test

[capabilities.py](../../tests/known-bugs/names/capabilities.py) with `store` is expected to fail.
