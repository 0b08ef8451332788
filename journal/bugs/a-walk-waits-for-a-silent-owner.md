# A walk waited for the silent owner of a directory on its way

**Open in part on an ordinary user's mount, and for two such directories in a row.**

## How it showed

One node made files in `proj`, while another kept reading `proj/old/file`. When the first was stopped, the next read took 3 s, until its recovery.
It took 11 ms before [the kernel checked permissions](kernel-allows-without-asking.md).

## Cause

The kernel checks the right to search a directory by a `GETATTR` (`fuse_permission`), which looks like that of a `stat`. So the node asked for the directory's times, and only the owner has those.
And once any call had found the owner dead, the node forgot that the directory had one, and stopped using the permissions and the names that it knew without it.

## Fix

If the owner has not answered in 30 ms, the node reads the caller's stack in `/proc`. A check is given the mode, the user and the group, which rest on the access lock, with the times that the kernel was last told
(`fuse/src/calls/checks.rs`). That reply has no timeout, so no `stat` goes by it. A call that may walk `..` passes only if the directory still has the name that the kernel knows.
A node that may not read stacks goes by the system call, and lets those pass that only read and are no `stat`.

What is known of a directory is now used until its lock has come, even if its owner has gone (`Routes::doubt`).

## What was tried

A node knows a directory's permissions without its lock only if an owner has described it. So a walk still waits if the silent node took the directory for a change, and this node has not been through it since.
That node's journal may hold a `chmod`, so nobody can answer before the replay. To know otherwise, every reader of every directory would have to take the access lock too. That was not built.
It was wrong that nobody can answer: [the journal can be read](../decisions/passing-a-silent-holder.md) before it is replayed, and now is.

The path of a `stat` does not show whether a directory is its end: a symbolic link outside the mount can lead there under any name. So without the stack, a `stat` waits.

## Test

`tests/recovery/walking.rs`, and `crates/fs/tests/fs/owners/passing.rs`.
One test there covers its callers' stacks, as they are hidden from an ordinary user's node.
Their set-up waits until the owner has answered five questions in a row. Those once came from the walks. Since [a check of a hot directory asks nothing](failed-call-of-a-dead-node-can-land-late.md),
it waited in vain, before any node was paused. A `stat` before each walk now asks them.
`the_starving_wait_for_the_space_of_the_dead`, in `recovery/full_volume.rs`, lets a victim own the root again.

## Cost

While an owner is slow, each check of its directory reads a few files in `/proc`, and one in half a second waits 30 ms.
