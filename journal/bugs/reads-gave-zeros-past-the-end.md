# Reads gave zeros that nobody wrote, and `SEEK_END` sizes that never were

Outside, for `splice`. Open for a mapping without a descriptor on an ordinary user's mount that no path leads to.

## How it showed

While one node saved over a file, a reader on another got zeros at the end or in the middle. Beside a local appender that was 4% of reads, with no fault.

## Cause

A cached `read` goes by `i_size`. Replies to programs, short reads and writes all moved that size, and the kernel discards a smaller one whenever anything
else has touched the inode. The node could not see what the kernel had, and three rounds of special cases had each bred another race.

## Fix

The rules changed (`crates/fuse/src/cache/size.rs`), and the special cases went:

- Every descriptor bypassed the page cache, and pages served only mappings and `splice`. Read-only ones [use it again](../decisions/cached-reads.md), under a further rule.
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

## Why only Linux can end it

For `splice` and `sendfile`. [The terms](../decisions/what-counts-as-outside.md) say what counts.

**The path.** `filemap_splice_read` takes a reference to a page, without its lock, and reads `i_size` afterwards. If the thread is kept off the processor between the two, the file can grow. The page is then dropped and
the size raised, but `invalidate_inode_pages2_range` heeds no reference, so the thread hands out the old page up to the new size. For a cached page it has sent no request, so the node cannot know of that thread.

| Kernel | A descriptor that bypasses the cache | A cached one |
|---|---|---|
| 6.1.197 | `generic_file_splice_read` makes a plain read | The same, so it is as right as `read` |
| 6.12.124, 7.3.11 | `fuse_splice_read` copies, by a plain read | **`filemap_splice_read`** |
| The tests' 7.3.0 | **`filemap_splice_read`,** by its behaviour | The same |

So on Debian's kernels the bug comes with cached read-only descriptors. What guards a cached `read` does not help: that is the `GETATTR` of `fuse_cache_read_iter`, which `filemap_splice_read` does not call.
With those descriptors in place, `ALLMEND_SIM=splits,hot,new` shows it in 2 of 300 seeds. `O_DIRECT` avoids it on Debian's kernels.

| Lever | Why it fails |
|---|---|
| `FOPEN_DIRECT_IO` for every descriptor | That ends it where the kernel copies. But `fuse_file_mmap` then refuses every shared mapping (term 1), or with `DIRECT_IO_ALLOW_MMAP` allows writable ones, which [lose data](read-into-a-mapping-was-lost.md). An `OPEN` does not say whether a mapping or a `splice` follows. |
| Put the new bytes into the old page first | `fuse_notify_store` raises the size before it copies. Nor does it reach a page that has been dropped. |
| Never fill the last page | No mapping could show the end of a file. |
| Evict the page, which fails while it has a reference, and raise the size only then | A pipe or a mapping can keep it for ever (term 2). |
| Have fanotify announce each read, and wait for those calls | It asks before a call. One `sendfile` goes on for as long as its socket is slow (term 2), and only a look at the thread could tell where it is (term 5). |
| Never raise the size under an open descriptor | Nobody could follow a growing file (term 1). |

**The smallest change** has `filemap_splice_read` go by the smaller of the sizes from before and after it took the pages. A flag of an open that makes `fuse_splice_read` copy would do too.

**NFS** calls the same function after a revalidation (`nfs_file_splice_read`). **CephFS** holds the right to cache across it, or copies (`ceph_splice_read`).

## Test

`exactness::sizes`, the simulator and the torture's `save_over`, none of which excuses zeros any more.
The sleeping writer has a test in `crates/fuse/src/cache/size/tests.rs`. For what is open, `a_mapping_that_has_outlived_its_descriptor_on_such_a_mount_shows_the_last_page` in `exactness::sizes`, and `ALLMEND_SIM=splits` in the simulator.

## Cost

A repeated 4 KiB `read` takes 50 to 100 µs instead of 1, and goes to the disk; there is no read-ahead for it. Before Linux 6.6 the kernel refuses every shared
mapping of such a descriptor, with `ENODEV`.

A read-only descriptor could be mapped there if it used the page cache. But the kernel decides that at `open` and sends nothing at `mmap`, so every plain `read` through one would get the race that `splice` has.
