# An open directory that had been removed said `ESTALE`

## How it showed

Found by the check of the promises, which compared every answer with ext4's. Two seconds after an `rmdir`, on any node, `fchmod`, `futimens` and the calls on extended attributes failed through a descriptor of that directory.

## Cause

Only open files were kept from being freed.

## Fix

An open directory is pinned like a file (`fuse/src/calls/removed.rs`). A pin needs the lock, which an owner must not lose to a mere listing. So while a directory has an owner elsewhere, the node looks five times a second whether it still
remembers the permissions. That sends nothing, and a removal ends it. The node then fetches the lock, within the second for which a removed file stays.
A working directory is kept too, if its own node removes it.

A FIFO or a working directory that another node removes sends no request, and is [still freed](a-path-descriptor-loses-a-file-removed-elsewhere.md). So is an owned directory whose opener misses that second.

## Test

`a_removed_directory_stays_while_it_is_open_or_its_remover_s_kernel_uses_it` in `tests/coherence/removing.rs`, and `an_open_directory_is_left_to_its_owner_and_is_kept_once_that_has_removed_it` in `crates/fs/tests/fs/ledger.rs`.

## Cost

A removed directory that is open counts among its remover's deleted files that are still open. To close a directory whose lock has left meanwhile costs a message.

## A remover that left at once

In seed 92008609 of `--syscalls`, `fstat` of an open directory said `ESTALE`, where an old answer would earlier have hidden the loss. The node looks every 0.2 s whether such a directory has been removed,
and another node had left within 0.3 s of its last being seen. Presumably that had freed it on its way out. Until that look the opener now pins the directory's access lock, as the asker of a forwarded call does. That costs no message.
The test is `an_open_directory_that_has_an_owner_stays_though_that_removes_it_and_leaves_at_once`.
