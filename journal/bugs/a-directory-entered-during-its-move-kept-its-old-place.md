# A directory that was entered during its move kept its old place for good

## How it showed

One node opened a directory that it had not seen before, within a millisecond of another node's renaming it. In 43 of 116 opens that succeeded, `..` led to the old parent from then on.
That is [the moved working directory](a-moved-working-directory-kept-its-old-place.md) again, with no node slow or busy.

## Cause

The lookup found the name, and then waited for the directory's attributes, whose lock the rename had. The word of the move came first. There was no inode yet, so there was nothing to put right.
The lookup then made one under the old name.

## Fix

A node remembers the last moves that it has heard of. A lookup of a directory that has been among them since it began starts again. After three such tries it answers,
and the node follows the directory afterwards, so that no other node can keep a lookup going for ever.

## Test

`whoever_enters_a_directory_while_it_is_moved_is_too_late_or_has_the_new_parent`, in `tests/coherence/moving.rs`.
