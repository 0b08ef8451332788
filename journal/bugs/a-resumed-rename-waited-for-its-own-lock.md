# A rename that a successor finished waited for its own lock

**Fixed.** Found by a tester (a model), in 5 runs of 5. It was in no release.

## How it showed

A node was killed while a job renamed a directory that had a cached subdirectory. The call never returned. It had the turn, so no node could move a directory until the job was killed.

## Cause

Before its reply, a rename [drops the dentries below a second inode](../decisions/renames-take-turns.md#five-corners) of its directory. It took any inode for a second one whose recorded name was not the new place.
In a successor that can be the very inode which the rename has locked, since the takeover follows it by itself. The drop needs that lock.

## Fix

Only the rename's own lookups tell which inode it has. One that they have seen is left alone, and so is every inode if there were none, as in a successor (`dentries/hiding.rs`).
A limit on the wait would have ended the hang too, but would have taken `getcwd` from the jobs below the right inode.

## Cost

After a takeover, a job below a true second inode has the old path from the reply until the node has followed.

## Test

`an_exchange_of_directories_with_subdirectories_returns_after_a_takeover`, in `tests/rejoining/paths.rs`. Its first form had the subdirectories open, and passed without the fix. The tester's script hung without the fix, and passed 20 kills with it.
