# A successor caught up on one directory, and not on those above it

Found by [a tester (a model)](../checks/a-record-of-requests-at-23b594c7.md#finds).

## How it showed

A job held `d/sub` by `O_PATH`, and `d` was moved while its mount had no node. After `fchdir` and a listing, `getcwd` still showed the old path, for up to 10 s among 4,000 directories.

## Cause

A successor looks at working and open directories at once, with all above them. It looks at any other when a call names it, and at the rest in the background, 400 a second. A call through a descriptor names none of the directories above.

## Fix

Until the background has reached every directory, a call in one has the successor look at all above it too (`be_present_above`).

## Cost

For that time, each such call walks up the node's table of inodes.

## What is left

The node does not know of `O_PATH` descriptors, and the call does not wait for the look. So `getcwd` is old until a moment after the first request there.

## Test

`a_call_in_a_directory_has_the_successor_catch_up_on_those_above_it`, in `tests/rejoining/paths.rs`.
