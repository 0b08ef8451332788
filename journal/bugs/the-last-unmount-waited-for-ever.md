# The last unmount of a loop device's mount waited for ever

## How it showed

Both were found by comparing the first build with [mounts on loop devices](syncfs-makes-nothing-durable.md) to `4eb8f01`.

- A node got `SIGTERM`, and its PID namespace was killed as the mount went. On the fifth try the namespace never ended. With `4eb8f01` all 25 did.
- `umount -l` of a paused node's mount hung until the node woke. It used to return at once.

No signal ended either wait, and `umount -f` had no path left to name. Only a write to `fusectl` helped.

## Cause

Whoever lets go of a `fuseblk` last sends `DESTROY`, and waits for the answer (`fuse_conn_destroy`). No option turns that off. In the first case that was a thread of the killed node, which also kept `/dev/fuse` open.

## Fix

**The node unmounts on [a thread without the device](killed-node-waited-for-its-own-reply.md).** Its spare mount can be the last too, after `umount -l`, so such a thread closes that as well (`ClosedApart`). The kill then ends the connection. All 50 namespaces ended.

**The watchdog ends the connection of a silent node whose last mount has gone,** as the kernel does for a plain mount. The kernel takes the mount off the connection before it sends `DESTROY`, so a store of no bytes to the root says `ENOENT` from then on.
A child asks every 20 ms, from half a second after the lease's end. `umount -l` just after a pause takes a second.

## What was considered

None of these was built.

| way | why not |
|---|---|
| The watchdog reads and answers `DESTROY` | It would take the requests before that one from a node that may wake. |
| The watchdog asks by itself, with no child | The question waits while an unmount waits behind another notification (`killsb`). The watchdog would then miss its node's death. |
| `inotify` or `fanotify` tells of the unmount | They hear of it only after `DESTROY` (`generic_shutdown_super`). |
| The node ends the connection before it unmounts | Its watchdog needs the connection to drop the pages of files that are still open. |

A wrong belief went with the bug: that the wait made `umount` durable. It returned at once with the disk paused and a `mkdir` not yet committed, since the node had always failed `DESTROY` without looking. It has [since been made to wait](umount-returned-before-durability.md).

## What is left

A look of the node's into `/proc` holds a caller's file for the length of one system call. If the caller lets go of a detached mount just then, and node and watchdog are killed in the same instant, the node stays. This is from reading, and was never seen.

## Test

`tests/commands/unmounting.rs`. All three failed before the fix.
