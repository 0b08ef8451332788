# A file that had become a standard output was not confirmed

Found by a tester (a model), from reading.

## How it showed

With `--confirm-within` raised, a program wrote to a file, made it its standard output by `dup2`, closed the first descriptor and wrote again. The second write was not durable when it returned, and died with the node.

## Cause

`is_redirected` looks at a thread's descriptors once, and keeps the answer for as long as that thread is the writer.

## Fix

Any close of a copy makes it look again. That costs one more look after each such close.

A `dup2` sends no request, so a program that keeps the first descriptor too is still treated as writing through that. Its close reports the loss. To look at every write would put two reads of `/proc` on each.

## Test

`so_it_is_if_the_file_has_become_its_output_between_two_writes`, in `tests/rejoining/losses.rs`.
