# rmdir said ENOSPC on an empty volume

## How it showed

With small journals, some thousands of `rmdir`s a second got `ENOSPC`, though no program had a directory open.

## Cause

The `rmdir` of a name with a timeout was sent back to end that timeout. A second try holds what it finds open for a second, and a node can keep only so many files that
are removed and open. The second try also went through another inode, so `inotify` did not tell those who watched the directory.

## Fix

[No dentry has a timeout](a-directory-was-found-under-its-old-name.md), so a call is sent back only if another node has really got in between.

## Test

`an_rmdir_without_a_rival_is_not_sent_back_and_its_watchers_hear_of_it`, in `tests/coherence/removing.rs`.
