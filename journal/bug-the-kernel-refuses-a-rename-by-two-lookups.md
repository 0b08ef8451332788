# The kernel refuses a rename for two files that never existed together

**Open.**

## How it showed

A rename says `EISDIR` or `ENOTDIR`, or `EEXIST` with `RENAME_NOREPLACE`, where a local file system would say `ENOENT` or succeed. Another node has changed the source and then
the target while it ran. Nothing is changed.

Once in some 20,000 seeds, the simulator also saw `EINVAL` for `ENOENT`: a directory was to move into an open one that had been below it, and that was gone. `lock_rename` went by the old dentry.

## Cause

`do_renameat2` looks up one name and then the other, and `may_delete` compares their kinds before any request is sent.

## What was tried

A lookup does not say that it is a rename's. Reading the caller's stack told that, and was [given up](kernel-boundary.md) for the bugs that it bred. Checking the thread's previous name again
at every lookup could only answer `ESTALE`, which uses up the one retry of every path walk, and which the kernel swallows when it revalidates a dentry.

A further attempt was built and is not in use. A lookup that had waited read its caller's system call from `/proc`, and told a rename whose source had changed that its target was absent, so that the kernel
sent it. That cannot tell the two lookups apart if the new name occurs twice in the paths. And the simulator holds every lookup to the truth, so it failed 16 seeds of 3,000. It was not tried on a real mount.

## Test

`a_rename_is_not_refused_for_a_file_and_a_directory_that_never_existed_together`, in `crates/cli/tests/renaming.rs`, is expected to fail. The simulator counts such a refusal
apart only if another node has changed a name during the call.
