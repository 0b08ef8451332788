# Immutable files, and an overlay's upper layer

`chattr +i` on a published asset said "not supported", and `mount -t overlay` refused an upper layer on the volume.

## Flags

FUSE passes `chattr` on as an `ioctl`, but never sets `S_IMMUTABLE` or `S_APPEND` on its inode. So none of the kernel's own checks applies, and the node must make them all.

| Option | Outcome |
|---|---|
| Check the inode's flags in each call | Not built. A node that changes a directory through its owner never reads that directory's inode. It has only the `Permissions` that it remembers under the access lock. |
| Make the flags part of `Permissions` | **Chosen.** Four checks there cover every open and every change of a name, and a new flag recalls the access lock as a new mode does. Writes, `fallocate`, `setattr` and attributes have a line each. |

`Permissions` travels between nodes, and postcard has no optional fields. So the flags are sent above the mode's 16 bits, and a file without any is sent as before.
An older node would ignore the flags on the disk, which is why they take a feature.

One rule is stricter than ext4's. There, a descriptor from before `chattr +a` can still overwrite. Here it cannot, because FUSE also lets `F_SETFL` clear `O_APPEND`, and the two cannot be told apart.
FUSE does not ask before `mmap`, so a store to a protected file is refused when it is written back. Stores from before `chattr` are collected first.

## Why only Linux can end it

`access` with `W_OK` succeeds on an immutable file, where ext4 says `EPERM`. The `open` that follows is refused. That is the only false answer: `access` ignores `+a` on ext4 too,
and `statx` leaves both flags out of `stx_attributes_mask`, which means "not known". [The terms](what-counts-as-outside.md) say what counts. This holds for 6.1, 6.12 and 7.3.

**The path.** `do_faccessat` calls `inode_permission`, which refuses by `S_IMMUTABLE`. Nothing in FUSE sets that: not `fuse_fileattr_set`, and no field of a reply. With `default_permissions`, `fuse_permission` then
sends at most a `GETATTR` and a request for the ACL. Neither says which right is wanted.

| Lever | Why it fails |
|---|---|
| Mount without `default_permissions`, so that `ACCESS` is sent | `POSIX_ACL` implies it. Without both, the kernel [allows calls unchecked](../bugs/kernel-allows-without-asking.md), which grants rights. |
| Show a mode or an ACL without the right to write | `stat` or `getfacl` would be wrong instead, and root would still pass. |
| Fail the `GETATTR` | It is the same for a read and for `stat` (term 1). |
| Give such a file no timeout, and look at the system call of each `GETATTR` | That would work for a regular file, and only term 5 excludes it. For a directory it takes the caller's path too, to tell the end of a walk from a step. |
| Refuse `chattr +i` | That withdraws a protection which works (term 1), and stored files keep the flag. |

**The smallest change** is a flag in `fuse_attr`, from which `fuse_change_attributes_common` sets `S_IMMUTABLE`.

**NFS** asks the server (`nfs_do_access`). Neither it nor **CephFS** has `chattr`.

## Overlays

This was [undone later](no-upper-layers.md).

An upper layer with `d_revalidate` must have `RENAME_WHITEOUT`. That is one more inode in the rename's transaction. No owner is asked for it: the directories are fetched, since one node uses an upper layer.
My first version forgot to take the new inode's lock by birth, and its own node then read the block from the disk, where it was not yet. The test caught that.

I expected that to be all. A test that compares an overlay with one on tmpfs found two more causes of `ESTALE`.

**An overlay renames what it has just made, without another lookup.** Its thread's last sighting of that name was "absent", so the node did not move the inode's name, and the next lookup gave another inode.
A source cannot be absent, so such a sighting is now ignored.

**Hard links.** We give the kernel an inode for each name. An overlay knows a copied-up file by its *lower* inode, and demands the same upper inode under every name.

| Option | `ln b link; rm link` | After a new mount: `cat k l; rm k; cat l` |
|---|---|---|
| Nothing | `ESTALE` for good | not tried |
| Let such a file's names share an inode, as a FIFO's do (commit "Let the names of a file that an overlay has copied up share an inode") | works | `ESTALE`: the overlay keeps one upper dentry for an inode, and goes on revalidating the removed name. No answer of ours can mend that. |
| Refuse the attribute `overlay.origin` on an unfinished copy, with `EPERM`, which the overlay ignores | works | works |

The last was chosen. The copy is then a plain upper file, with an overlay inode for each name. Its cost is that of a lower layer without file handles: the inode number changes with the copy.
Only files that have no name, or an overlay's temporary one, are refused, so `cp -a` of a layer keeps the attribute.

It was tried only on Linux 7.3.
