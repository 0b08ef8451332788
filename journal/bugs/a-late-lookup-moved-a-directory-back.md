# A late lookup moved a directory back to its old name

## How it showed

In seed 74140067 of `--syscalls`, a `rename` said `ESTALE` while another node renamed directories.

## Cause

A reply gave a directory under its old name at 2.7299 s. The node's walk moved the dentry to the new name at 2.7319 s. The first thread ran only at 2.7345 s, and `d_splice_alias` moved it back.
The node did not know. Both tries of a later rename then needed a move that the rename's own lock forbids.

## Fix

Each reply that gives a directory leaves a receipt with its inode. A walk to another place waits for those, and counts as thwarted if a further one was given meanwhile (`try_to_move`).

## What was tried

The walk already waits for the receipts of the file, and starts only if all are in. To add these there would be one line, but jobs that keep using the new name through a second inode
would then thwart it for ever. That was not built. Replies with the old name cease once the move is made.

## Test

`a_rename_among_directories_that_others_rename_does_not_say_estale` plays the seed. A seed takes another course when the code changes, so campaigns are the real guard.
