# Before Linux 6.16, a queued page overwrote another node's write

## How it showed

In the simulator: a store was missed on another node, or that node's write was undone.

## Cause

Those kernels write back a copy of a page, and call the page clean at once. Behind a truncate or a sync (`fuse_set_nowrite`) the copy is not even sent, and a drop
of the page does not wait for it. The node waited 50 ms, and only if it had seen a sign.

## Fix

After each drop the node starts a direct read of that range on its own mount, into no memory. `fuse_direct_io` waits while a copy is queued, and takes the inode's
lock only then, so the node tries again instead of waiting for that lock. An `fsync` would always have needed it.

## Test

The simulator's kernels 6.6 and 6.13. No real kernel between 6.6 and 6.15 has been tried; older ones have no shared mappings.

## Cost

On those kernels, an open and a read for each drop of a mapped file's pages, which `inotify` shows. A node that cannot reach its mount waits 50 ms as before.
