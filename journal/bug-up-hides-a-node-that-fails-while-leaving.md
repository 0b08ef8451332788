# `up` ends with status 0 though a node has died while leaving

**Open.**

## How it showed

Found by an independent tester. `allmend up` was told to stop, and its node was killed from outside before it had left. `up` ended with status 0.

## Cause

`Process::reap` reports only [a kill by `up` itself](bug-up-hid-that-it-killed-nodes.md). It does not look at a node's exit status, so a node that fails by itself is hidden too.

## What was tried

No fix was tried.

## Test

[up.py](../tests/known-bugs/damage/up.py) with `failed` is expected to fail.
