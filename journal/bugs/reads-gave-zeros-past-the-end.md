# Reads gave zeros that nobody wrote, and `SEEK_END` sizes that never were

Open for `splice`, and for a mapping without a descriptor on an ordinary user's mount that no path leads to.

## How it showed

While one node saved over a file, a reader on another got zeros at the end or in the middle. Beside a local appender that was 4% of reads, with no fault.

## Cause

A cached `read` goes by `i_size`. Replies to programs, short reads and writes all moved that size, and the kernel discards a smaller one whenever anything
else has touched the inode. The node could not see what the kernel had, and three rounds of special cases had each bred another race.

## Fix

The rules changed (`crates/fuse/src/cache/size.rs`), and the special cases went:

- Every descriptor bypasses the page cache. Pages serve only mappings and `splice`.
- Only the node moves an open inode's size: up by a notification, and down by a `stat` on its own mount, repeated until it has seen the result.
- No page is filled and no seek answered until the kernel's size is the file's. If that cannot be had in ten seconds, the call fails.

Root reaches its own inodes by file handle, and anybody else through a descriptor of the caller that waits, or by a lookup of a name that no file can have. Those requests are answered without any lock.

The same rules cover a size that stayed short, a `chmod` that undid a raise, zeros beside an append that was announced and died with its node, and, before
Linux 6.6, a `stat` that undid a cached write. A recall now also starts again if the kernel forgets the file's last inode during it and is given another.

Left: `splice` takes a page and the size at different moments, which nothing here can prevent. An ordinary user may not open a caller's mapping
in `/proc`, and a descriptor of the node's own would keep the mount busy. So if no path leads to his mount, a mapping whose descriptor is closed cannot be given a smaller size, and its fault fails.

A mapping also showed a page past the end, once in some hundreds of tries, beside a local append that went by a size from before another node's truncate. One cause was
[a late notification](a-late-notification-raised-a-size-again.md). The other: Linux 7.3 drops the pages of a write *before* it raises `i_size`, so the appender slept on a page that was being filled,
and after 50 ms that sleep counted as its receipt. Such a writer is now a truncator that only fills past the end wait for (`Clears::Written`). With the node's notifications
delayed by up to 0.1 s, `faa38be` showed the page 3 times in 2,326 tries; the first mend alone, 2 times in 4,821; and both, not in 12,872. The order in that kernel is inferred from this and from the appender's stack.

## Why there is no fix for `splice`

`filemap_splice_read` takes a reference to a page, without its lock, and reads `i_size` afterwards. If the thread is kept off the processor between the two, another node can append. The page is then dropped and
the size raised, but `invalidate_inode_pages2_range` heeds no reference, so the thread hands out the old page up to the new size. No request is under way, so the node cannot know of that thread.
Nor can it put the new bytes into the old page first: `fuse_notify_store` raises the size before it copies. And `fuse_splice_read` uses the page cache even for a descriptor that bypasses it.

## Test

`exactness::sizes`, the simulator and the torture's `save_over`, none of which excuses zeros any more.
The sleeping writer has a test in `crates/fuse/src/cache/size/tests.rs`. For what is open, `a_mapping_that_has_outlived_its_descriptor_on_such_a_mount_shows_the_last_page` in `exactness::sizes`, and `ALLMEND_SIM=splits` in the simulator.

## Cost

A repeated 4 KiB `read` takes 50 to 100 µs instead of 1, and goes to the disk; there is no read-ahead for it. Before Linux 6.6 the kernel refuses every shared
mapping of such a descriptor, with `ENODEV`.

A read-only descriptor could be mapped there if it used the page cache. But the kernel decides that at `open` and sends nothing at `mmap`, so every plain `read` through one would get the race that `splice` has.
