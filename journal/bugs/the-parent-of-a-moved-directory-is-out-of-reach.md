# The parent of a moved directory can be out of reach

**Open.**

## How it showed

A call that walks `..` from a directory that another node has moved says `ESTALE`, and changes nothing, when the kernel cannot be made to follow:

- One call on its node keeps the old parent locked for 30 s. Many short ones [no longer do](getcwd-below-a-moved-directory-shows-the-old-path.md). A `rename` gives up after a second or so.
- The directory is moved again during the second try of a `rename`, or [is removed](calls-went-by-a-removed-directorys-dentry.md) before it has been followed.
- The mount is no longer at the path where the node put it, or an ordinary user's node may not search the new path or meets a mount on it.

`execve`, a call that the node does not know, and any call of a program that it may not trace all count as walking `..`. The last gives up after about two seconds.

## Cause

Only a lookup moves a dentry behind the kernel's back, and it merely tries the old parent's lock and the mount's lock for renames (`__d_unalias`). Until then `..` would lead to the wrong directory.

## What was tried

Waiting longer [made calls hold each other up](a-job-stood-still-in-a-moved-directory.md), since a request does not say whether its caller has a lock.

The node could repeat the rename on its own mount, and answer that without doing anything, since a rename waits its turn for those locks. But it takes the mount's lock for renames first, and keeps that while it waits
for the old parent (`lock_rename`). No signal ends that wait. Such a rename was made by hand, while a `mkdir` was held in the old parent for 48 s:

| On that node, in directories that had no part in it | As it is | With the rename |
|---|---|---|
| A `rename` between two directories | 0.01 s | 42 s, until the `mkdir` ended |
| `..` in a second directory that another node had moved | right at once | `ESTALE` after 31 s |

The rename itself waited until the `mkdir` ended, so the test below would still fail. It would help where many short calls keep the parent busy, but the node cannot know that the next one to get the lock will be short.
It does nothing for the other two cases. So it was not built: one slow directory would spread this bug to the whole mount.

## Test

`the_parent_of_a_moved_directory_can_be_reached_while_its_old_parent_is_busy`, in `tests/coherence/moving.rs`, is expected to fail.
