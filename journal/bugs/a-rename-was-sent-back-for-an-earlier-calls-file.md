# A rename was sent back for a file that an earlier call had looked at

**Fixed.** It was in no release.

## How it showed

A thread opened a path with `O_PATH`, and that file was then removed. The thread's next call was a rename of other names, and was sent back with no race at all.
If another node then replaced the directory that was its target, the program got `ESTALE`. If the rename was `dir/a` to `dir/b`, `dir` lost its dentry for a moment.

## Cause

To [keep the kernel from refusing a rename](the-kernel-refuses-a-rename-by-two-lookups.md), any two lookups of a thread with no other request between them were taken for those of a source and a target.
But a call can end without a request, and a rename also looks up the directories on its way.

## Fix

The two names must be those with which the call's paths end (`fuse/src/calls/refusals.rs`). The node was reading those paths already.

## Test

In `tests/coherence/renaming.rs`, `a_rename_is_not_sent_back_for_a_file_that_an_earlier_call_has_looked_at` and `a_rename_keeps_its_second_try_though_a_file_that_an_earlier_call_has_looked_at_is_gone`.
