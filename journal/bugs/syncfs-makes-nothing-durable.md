# `syncfs` returns with nothing durable

**Fixed** on root's mounts, from Linux 6.18. On older kernels, for an ordinary user, and without a loop device, no request is sent.
There each change is now durable before it returns (`calls/confirming.rs`), at the cost of a write-back and a commit for every `write`. It stays **open** there for stores to a mapping, of which the node does not hear.

## How it showed

A program writes a file and calls `syncfs`, or `sync`. If its node is killed within the next second, the file is gone.

## Cause

`fuse_sync_fs` returns at once unless `fc->sync_fs` is set, and Linux 7.3 sets that only for virtiofs and `fuseblk`. The node asks for `FUSE_HAS_SYNCFS`, and gets the request from a kernel that offers it.

## Fix

Where the probe finds a kernel of 6.18 or later without that flag, root mounts as `fuseblk`, on an empty loop device (`mount/src/mountpoint/backing.rs`). If that fails in any way, it warns and mounts as before.

Four things had to be put right for that:

- **The table of mounts would show `/dev/loop0`,** where `mount -a` and `allmend status` look for the URL. A URL is a valid relative path, so the mounting thread enters a scratch tmpfs in which that path is the device.
- **A killed container never ended.** Its last process unmounts as it exits, before its descriptors are released, and so waited unkillably for its own answer to `DESTROY`
  (`do_exit`, `cleanup_mnt`, `fuse_conn_destroy`). The node and the watchdog now keep their namespace open. It then goes with the descriptors, and its mounts after them.
- **`umount -f` that had lost stores ended in exit status 0.** The node took the entry in `/sys/class/bdi` as the sign that the kernel still has the file system, and `retire_super` removes that early. It now looks at the loop device.
- **The number in `fusectl` is no longer the minor.** A script that assumes so could end a stranger's connection, so the loop devices are numbered from 10,000.

A later test found a fifth. **A list of portals of over 255 bytes is no valid name,** so four long host names got a plain mount, with a warning. Such a list now has a slash after each comma, which our commands take out again.
`mount -a` then no longer knows the line for mounted, so `mount.allmend` says that it is. That also mends `mount -a` for a URL without a port, which the table has always shown with one.
To show only the first portals would have been simpler, but `allmend fence DIR` takes its paths from there. `fsconfig` takes no source of over 255 bytes, so such a mount still replaces a dead one in two steps.

## What was tried

Every way to keep a plain mount failed, on Linux 7.3:

| way | outcome |
|---|---|
| `FUSE_HAS_SYNCFS` | Not offered: the kernel speaks 7.46. |
| A dirty page as bait | With the server paused, `syncfs` returned in 0.2 ms, and in 0.01 ms once the page was being written. |
| A dirty inode as bait | `fuse_write_inode` would wait, but only the write-back cache makes one, and with that the kernel trusts its own sizes and times. |
| A submount of a `fuseblk`, which would have major 0 | `FUSE_SUBMOUNTS` is not offered. |
| A plain mount of a `fuseblk`'s connection | `ENOTCONN`. |
| A *relay*: an empty `fuseblk` beside the volume, mounted nowhere | It was the first fix. It heard `sync` and never `syncfs`, and gave up after 100 s with nothing durable. "Mount on a loop device, so that syncfs reaches the node" took it out. |

For stores there is no slower way either. Neither the store nor the `sync` sends a request that it waits for, so both can end while the node is paused. Only to refuse shared mappings on such mounts would end that.

The relay had been preferred because a paused node holds up the unmount of a `fuseblk`. That costs time, and [the watchdog now ends it](the-last-unmount-waited-for-ever.md). A `syncfs` that confirms nothing costs data.

## Test

`tests/exactness/syncing.rs`. There, `what_was_done_before_syncfs_survives_its_node_on_the_oldest_kernel` covers a mount that is not told.
On such a mount, `umount_returns_only_when_the_last_changes_are_durable` hung in its `mkdir`, whose commit it holds. It now times both calls together there, and `the_unmount_helper_waits_for_a_commit_by_itself` shows the helper's own wait.

## Cost

A loop device for each mount. Anybody's `sync` waits for a node that is paused, or that has changes and no disk. The node's own `syncfs` also waits for the write-backs that it starts (`fuse_sync_fs_writes`).
