# A mount finds no room to replay where `fsck` does

**Open.**

## How it showed

Found by an independent tester. Four nodes filled a thin disk and were killed. In 1 round of 15 a new mount logged "no room to replay" until it was killed after 20 s. `fsck` then recovered the dead on the same disk, and found the volume clean.

## Cause

From reading: the dead node's reserve is too little, and no node is there to share its own. Only `fsck` [takes the storage of the closed journals](a-check-found-no-room-to-replay.md).

## What was tried

No fix was tried.

## Test

[mount_without_room.py](../../tests/known-bugs/hangs/mount_without_room.py) repeats that scene and is expected to fail, but rarely: it has not yet shown the bug, in 38 rounds.
