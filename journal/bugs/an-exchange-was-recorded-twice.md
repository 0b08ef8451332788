# Exchanged files showed as deleted after a takeover

Found by [a tester (a model)](../checks/a-record-of-requests-at-0ffce882.md#finds). A job exchanged two open files, and its node was killed. From the next `stat` on, `/proc` showed both as deleted.

## Cause

A rename swaps the names in the tables before its commit, and the kernel does so after the reply. A successor skips the swap if it has been made, but asked that only if it did not know what the kernel had found.
For two open files it thought that it knew, by the very tables that were ahead. So it swapped them back, and the next lookups gave both names new inodes. A plain rename leaves its old name empty, and so was never taken for known.

## Fix

An exchange that an earlier node has begun always asks. It costs nothing.

## Test

`open_files_have_their_new_paths_after_an_exchange_that_a_successor_has_finished`, in `tests/rejoining/begun.rs`.

## Wrong guess

That it took a race, or the other node's repeat of the rename. A kill at any step after the transaction shows it every time.
