# One path on one node had two inodes, so a semaphore never woke and a watch went deaf

Open in sticky directories, and for a second user who changes the file's attributes or opens it with `O_PATH`, or whose call cannot be seen.

## How it showed

Found by an independent tester of what programs see. Two users' jobs opened one path while the node that had written the file was paused, and used a `sem_t` in it. `sem_post` woke nobody.
An `inotify` watch that was made in such a pause heard of no later write on its own node.

## Cause

A lookup that cannot have the file's attributes in 30 ms gives a placeholder. That was replaced by a new inode as soon as they were known, or another user looked, unless it was open.
But watches and futexes belong to the kernel's inode, and the node hears neither of a watch nor of an `open` that is still being checked.

## Fix

A placeholder stays, and is told the truth like an inode whose owner has changed (`inode_for`, in `fuse/src/calls/lookup.rs`).

## What was tried

It is still replaced where the kernel would judge by its made-up owner without asking: in a sticky directory, and for another user's `chmod` and the like while the lock is withheld. A call that the node cannot see
may be one of those. To keep the inode there would [refuse the true owner](new-owner-cannot-set-an-acl.md). To have every such lookup wait would hold up the whole directory, which the kernel may have locked, behind one silent node.

## A bug that the fix brought

Found by an independent tester of the fix. A stranger looked a withheld file up. Its owner then opened it with `O_PATH`, and his `chmod` of `/proc/self/fd/N` said `EPERM`.
Such an `open` waits for no attributes, and the `chmod` looks up no name, so the kernel judged by the stranger's placeholder. Now that `open` counts as a change, and gets an inode of its own as it used to.

## Test

`exactness::one_inode`. `an_owner_may_change_…` is for the bug that the fix brought. `…_in_a_sticky_directory` and `a_second_user_who_opens_only_the_path_…` are for the rest.

## Cost

A placeholder's attributes get no timeout. So until the kernel forgets it, each `stat` and each check of such a file is a request.
