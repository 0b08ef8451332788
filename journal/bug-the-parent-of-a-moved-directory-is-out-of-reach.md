# The parent of a moved directory can be out of reach

**Open.**

## How it showed

A call that walks `..` from a directory that another node has moved says `ESTALE`, and changes nothing, when the kernel cannot be made to follow:

- Programs on its node keep the old parent locked for 30 s without a gap. Sixteen that made and removed files there did. A `rename` gives up after a second or so.
- The directory is moved again during the second try of a `rename`, or [is removed](bug-calls-went-by-a-removed-directorys-dentry.md) before it has been followed.
- The mount is no longer at the path where the node put it, or an ordinary user's node may not search the new path or meets a mount on it.

`execve`, a call that the node does not know, and any call of a program that it may not trace all count as walking `..`. The last gives up after about two seconds.

## Cause

Only a lookup moves a dentry behind the kernel's back, and it merely tries the old parent's lock and the mount's lock for renames (`__d_unalias`). Until then `..` would lead to the wrong directory.

## What was tried

Waiting longer [made calls hold each other up](bug-a-job-stood-still-in-a-moved-directory.md), since a request does not say whether its caller has a lock.
Not built: the node could repeat the rename on its own mount, and answer that without doing anything. A rename waits its turn for those locks.

## Test

`the_parent_of_a_moved_directory_can_be_reached_while_its_old_parent_is_busy`, in `crates/cli/tests/moving.rs`, is expected to fail.
