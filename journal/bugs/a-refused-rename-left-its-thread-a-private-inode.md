# A rename that was refused twice left its thread a directory without a path

**Fixed.** It was in no release.

## How it showed

Another node replaced a directory or a symbolic link that was the source of a rename, and made a directory under its target. The rename rightly said `EEXIST` or `EISDIR`. When the same thread then entered that directory, it had no path: `/proc` showed it as deleted.

## Cause

The rename was [sent back](the-kernel-refuses-a-rename-by-two-lookups.md), so that its second try found a private inode. The kernel refused that try too, and sent no request that would have ended it.
The thread's next lookup of the name was taken for the second try's.

## Fix

A rename is not sent back if its new source would be refused just like the old (`fuse/src/calls/refusals.rs`).

## Test

`a_directory_that_was_in_the_way_of_a_rename_whose_source_was_replaced_has_a_path_for_who_enters_it`, in `tests/coherence/renaming.rs`.
