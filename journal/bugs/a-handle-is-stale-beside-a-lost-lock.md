# A file's handle is stale after another client has lost a lock in it

Found by a tester (a model), 3 times of 3. An NFS client held a lock when the gateway's node was killed, and an SMB client had the file open for reading. Other NFS clients' handles said `ESTALE` until that reader closed it.

## Cause

By reading: the successor disowns the inode, so that the lock's holder cannot go on (`disown` in `fuse/src/cache/restoring.rs`). The handle names that inode for as long as anybody keeps it in the kernel.

## What is left

It is open, and no fix was tried. The handle would have to lead to a new inode while the old one stays refused.

## Tests

`tests/rejoining/bystanders.rs` has one that is expected to fail, with plain jobs in place of the servers.
