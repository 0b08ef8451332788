# A file's handle is stale after another client has lost a lock in it

Found by a tester (a model), 3 times of 3. An NFS client held a lock when the gateway's node was killed, and an SMB client had the file open for reading. Other NFS clients' handles said `ESTALE` until that reader closed it.

## Cause

The successor disowns the inode (`disown` in `fuse/src/cache/restoring.rs`), and the handle names that inode for as long as anybody keeps it in the kernel.
The first guess was that this stops the lock's holder. But a lost lock bars only its descriptor. The inode is disowned since the loser had it open for reading and writing, and so could store to its pages.

## Fix

By default [no page can be stored to](../decisions/writable-mappings.md), so nothing is disowned.

## What is left

With `--writable-mappings` it is as it was. A killed process can make no new mapping, so a second look at its mappings after the kill could spare most inodes. That was not built.

## Tests

`a_handle_outlasts_anothers_lost_lock`, in `tests/rejoining/bystanders.rs`. The one after it has that option, and is expected to fail.
