# A successor caught up on one directory, and not on those above it

Found by [a tester (a model)](../checks/a-record-of-requests-at-23b594c7.md#finds).

## How it showed

A job held `d/sub` by `O_PATH`, and `d` was moved while its mount had no node. After `fchdir` and a listing, `getcwd` still showed the old path, for up to 10 s among 4,000 directories.

## Cause

A successor looks at working and open directories at once, with all above them. It looks at any other when a call names it, and at the rest in the background, 400 a second. A call through a descriptor names none of the directories above.

## Fix

Until the background has reached every directory, a call in one first waits until those above it have been followed, for 1 s at most (`follow_above`). `fchdir` makes such a call, to check the right to enter.

A first form only began that, and `getcwd` straight after the call was still old.

## Cost

For that time, each such call walks up the node's table of inodes. One that has come by a path finds nothing to wait for.

## What is left

A call does not wait for a directory that another has just begun to follow, so its `getcwd` can be old for a moment. So can `/proc` for the `O_PATH` descriptor, until a call goes through it.

## Test

`a_call_in_a_directory_has_the_successor_catch_up_on_those_above_it`, in `tests/rejoining/paths.rs`.
