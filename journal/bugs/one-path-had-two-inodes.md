# One path on one node had two inodes, so a semaphore never woke and a watch went deaf

## How it showed

Found by an independent tester of what programs see. Two users' jobs opened one path while the node that had written the file was paused, and used a `sem_t` in it. `sem_post` woke nobody.
An `inotify` watch that was made in such a pause heard of no later write on its own node.

## Cause

A lookup that cannot have the file's attributes in 30 ms gives a placeholder. That was replaced by a new inode as soon as they were known, or another user looked, unless it was open.
But watches and futexes belong to the kernel's inode, and the node hears neither of a watch nor of an `open` that is still being checked.

## Fix

A placeholder stays, and is told the truth like an inode whose owner has changed (`inode_for`, in `fuse/src/calls/lookup.rs`).

Where the kernel would judge a second user by the made-up owner without asking, his lookup waits for the true one (`is_judged_by_owner`). That is a `chmod` and the like, an `O_PATH` open,
a call that the node cannot see, and in a sticky directory a removal, a rename or an `O_CREAT` without `O_EXCL`. The same rule now says who waits for a file's [new owner](new-owner-cannot-set-an-acl.md) beyond a second.

## What was tried

| Option | |
|---|---|
| Replace the placeholder in sticky directories and for such calls | The first fix. It left the bug there. |
| Give no placeholder in a sticky directory, or none at all | Not built. A first lookup has its directory locked (`lookup_slow`), so one dead node's file would stop every create beside it until the recovery. |
| Have every second user wait, with no look at his call | Not built. An exclusive create of a dead node's lock file would do the same. |
| **Have only those wait whom the kernel would judge** | Chosen. Most would wait for the same lock next. And the placeholder's dentry is usually there, so they hold no lock (`lookup_fast`). |

## A bug that the fix brought

Found by an independent tester of the fix. A stranger looked a withheld file up. Its owner then opened it with `O_PATH`, and his `chmod` of `/proc/self/fd/N` said `EPERM`.
Such an `open` waits for no attributes, and the `chmod` looks up no name, so the kernel judged by the stranger's placeholder. Now that `open` counts as a change, and waits.

## Test

`exactness::one_inode`. `an_owner_may_change_…` is for the bug that the fix brought. `…_in_a_sticky_directory` and `a_second_user_who_opens_only_the_path_…` are for the second fix.

## Cost

A placeholder's attributes get no timeout. So until the kernel forgets it, each `stat` and each check of such a file is a request.
