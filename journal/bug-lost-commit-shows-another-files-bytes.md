# After a repair that lost a commit, a file can show another's bytes

**Open.**

## How it showed

`SECURITY.md` listed it as a limit. The test empties a file, lets another use and free its blocks, damages the first commit, and repairs.

## Cause

The file gets its old map back. Data blocks carry no owner and no checksum, so nothing shows that they were reused, unless the other file still has them.

## What was tried

Nothing yet. A repair could take for suspect each mapped block that a later commit, or a group's bitmap, lists as free.

## Test

`a_file_whose_truncation_is_lost_does_not_show_what_its_blocks_have_held_since`, in `crates/fsck/tests/damage/salvage.rs`, is expected to fail.
