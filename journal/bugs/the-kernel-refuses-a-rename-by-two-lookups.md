# The kernel refuses a rename for two files that never existed together

**Fixed for a first try. The rest is open.**

## How it showed

A rename said `EISDIR` or `ENOTDIR`, or `EEXIST` with `RENAME_NOREPLACE`, where a local file system would say `ENOENT` or succeed. Another node had changed the source and then
the target while it ran. Nothing was changed.

## Cause

`do_renameat2` looks up one name and then the other, and `may_delete` compares their kinds before any request is sent.

## Fix

A lookup that follows another of its thread, with no request between, and that finds a name which is new to the kernel, reads its caller's system call from `/proc`. If that is a rename between those two names, which the kernel would refuse,
the source is looked at again. If it has gone, or what has its name now would not be refused, the lookup says `ESTALE`, and the kernel starts the call again (`fuse/src/calls/refusals.rs`).

## What was tried

The kernel starts a call again only once, and takes `ESTALE` for a dentry that it already has as a reason to ask again (`fuse_dentry_revalidate`). A request does not say which kind of lookup it is. So the refusal stays if:

- the second try meets the same race;
- the kernel already has an inode under the target's name, and that is either the same file, which has left and come back, or has lost its dentry;
- both names are emptied and taken again while the node looks;
- both paths end alike, and [so does the path of a directory on the way](a-renames-source-was-taken-for-its-target.md);
- the caller may not be traced, or uses io_uring.

To answer that the target is absent has the kernel send the rename, and needs no second try. That was built, and given up: to any other lookup the answer is false, the paths do not always tell which one it is,
and the simulator, which holds every lookup to the truth, failed 16 seeds of 3,000.

## Test

In `tests/coherence/renaming.rs`, `a_rename_is_not_refused_for_a_file_and_a_directory_that_never_existed_together` and `a_rename_that_must_not_replace_is_not_refused_for_a_name_that_came_after_its_source_went` pass.
`a_rename_is_not_refused_for_files_that_never_existed_together_in_its_second_try` is expected to fail. The simulator counts such a refusal apart only if another node has changed a name during the call.

## Cost

Such a lookup reads `/proc` on another thread and is made twice, even if it is no rename's. A directory that is the target of the second try loses its dentry until it is looked up again.
