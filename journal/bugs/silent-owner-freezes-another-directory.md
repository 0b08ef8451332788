# A silent owner froze a directory that it had never seen

**Open for listings.**

## How it showed

One node published frames by renaming them from `project` into `out`, whose owner was paused. A third node's reads of `project/assets/texture` waited until the owner woke or was recovered.

## Cause

While such a move is with the owner, the file's name in `project` is a fallback, and `project` is marked. Whoever locked a marked directory waited for the outcome.

## Fix

Only a call that depends on the fallback waits: one that finds the moving file under its name, and the removal of a directory that has no other entry. Lookups of other names, `stat`, extended attributes and changes
of other names go on. The fallback is known by its file, which the mark names already, so the format is the same. The directory's times are stamped as the move is prepared, and no kernel may keep its attributes meanwhile.
Its size may count the fallback.

A change of the directory's mode, owner or attributes still waits, since the move has been allowed by them.

## What was tried

A listing must show the name or not, and only the owner knows which is true: others may have seen the file in `out` already. Having the asker decide would leave the doubt in the hot directory.
What would do is to prepare no moves, and take both directories' locks. Every such move would then take the hot directory from its owner, at three disk writes one after another.

A listing that does not wait, and shows the fallback, was built. It passed the owners' tests, but showed the file in `project` both while it was arriving and after its departure was durable.
So a file could be seen in both directories, or where a move that fails never put it.

The listing could also answer at once with the state from before the move. A program that had seen the file leave `out` would then miss it in `project` too, and a mirror would delete it.
That is worse than a wait which ends with the owner's recovery.

## Test

`fs/tests/fs/owners/bystanders.rs`. There, `a_move_that_waits_for_a_silent_owner_holds_up_no_listing_of_the_other_directory` is expected to fail.
