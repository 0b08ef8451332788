# A rename that met a takeover waited for its own lock

**Fixed.** A tester (a model) found it at `0ffce882`.

## How it showed

With `--rejoin`, a node was killed while its job exchanged two directories, or moved one that another node then moved on. The directory had a cached subdirectory.
The call never returned. It kept the turn of renames, so no other node could move a directory that the first one knew, and a reload failed. That was 5 of 5 runs, within four kills.

## Cause

A node gives a moved directory its new name in the tables before the kernel has the reply. A successor takes the tables for what the kernel has, so for a rename that was on record it "saw" the two inodes the wrong way round, and swapped them back.
The inode that the kernel had locked for the call then lay elsewhere than the rename had put it, and passed for a second inode. `hide_below_second_inodes` dropped the dentries of its subdirectories before the reply, and that notification waits for the very lock.

## A wrong guess

We first took it that a successor has seen no inode at all, and only bounded the wait for that case. The tester's script still hung. A trace of the call's steps showed both sightings present: they come from the inherited names, which count as trusted.

The first test passed without the fix too. It used one failpoint twice in one cluster, and so killed the node before the second rename had begun.

## Fix

A rename that the tables' note names counts as having seen nothing. So it is not recorded a second time.
And only a rename's own lookups tell which inodes it has locked. Those are left alone, and so is every inode if it has seen nothing (`dentries/hiding.rs`).

A limit on the wait was built too. It ended the hang, but would have taken `getcwd` from the jobs below the right inode.

## Cost

Each rename with `--rejoin` reads the note of unanswered renames. After a takeover, a job below a true second inode has the old path from the reply until the node has followed.

## Test

`a_rename_of_a_directory_with_a_subdirectory_returns_after_a_takeover`, in `tests/rejoining/turns.rs`. `an_exchange_of_directories_with_subdirectories_returns_after_a_takeover`, in `paths.rs`, passed without the fix while it had the subdirectories open.
