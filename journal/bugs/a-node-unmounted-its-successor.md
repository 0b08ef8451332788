# A node that was leaving unmounted its successor

**Fixed.**

## How it showed

Found by an independent tester, in plain use. `umount` returns before the node has left. He mounted again at once, and the old node then unmounted the new one, which left with status 0. Jobs saved and synced their frames in the bare directory. It happened in 2 rounds of 5.

## Cause

`Mountpoint::is_attached` knew its mount by the device's number. The kernel frees that at the unmount, and gives the lowest free one to the next mount.

## Fix

The mount is ours only if the inode of its entry in `/sys/class/bdi` is still the same. Where that cannot be seen, the mount's id decides. Before Linux 6.8 ids are used again too, so a node that runs there without `/sys` must have exited before the next one mounts.

## Test

`a_node_that_is_slow_to_leave_does_not_unmount_its_successor`, in `cli/tests/mounting.rs`.
