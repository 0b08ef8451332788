# Where the kernel does not ask, and what the node does about it

In each case the kernel acts without a request, and no reply or notification can stop it. This is the mechanism behind each, with its limits as they were when this was written.
[docs/semantics.md](../../crates/fuse/README.md#what-fuse-cannot-give) says what programs see.

1. **The kernel checks a directory's permissions by a `GETATTR`** (`fuse_permission`), which looks like a `stat`. If several nodes are changing the directory, the node looks at the caller's stack in `/proc`, and lets a mere check pass without them.
   That takes `CAP_SYS_ADMIN` on the host. Any other node lets only `open` for reading, `access`, `readlink`, `chdir` and `execve` pass, and only if it may trace their caller. A `statx` with `AT_STATX_DONT_SYNC` shows whatever times the kernel has.
2. **The kernel judges by the mode and the owner that it has stored,** even if it has discarded the reply with newer ones. The node sees to it that they are stored, by a call on its own mount.
   A check waits for that, and fails with `EIO` after 30 tries of a second or more. The node of a single-user mount may reach only open files, and what a caller that it may trace has entered. For the rest, it keeps other replies from crossing the caller's next request. It lets ACLs be read only once a second meanwhile, and at that moment a check that follows no lookup can still [miss a change](../bugs/a-users-mount-goes-by-an-old-mode.md) on another node. The node's own check misses none.
   The kernel also reads the mode and the ACL at two moments (`acl_permission_check`). If another node removes the ACL in between, the node of a single-user mount may be unable to put that right.
3. **A new owner's `fchmod`, `fchown`, `futimens` or `fsetxattr` of an ACL** is refused through a descriptor that was open before another node gave him the file, until his node has heard of that or the next `fstat`
   (`setattr_prepare` and `set_posix_acl` go by the owner that they last heard of). A node that has a file open is told before the `chown` returns, unless it is fenced first. So is one that knows a directory, unless it has lost its lease or is an ordinary user's.
   One that has a file open only with `O_PATH` is told too, but not waited for. A former owner is always refused.
   In the same way a directory's sticky bit refuses `fsetxattr` and `fremovexattr` (`xattr_permission`) until the node has heard that it was cleared.
4. **`..` and `getcwd` go by the kernel's dentry,** and so does its check that a `rename` makes no loop (`lock_rename`). When another node moves a directory, each node moves that dentry
   before the `rename` returns, and for that may hold up busy jobs in the old parent for a moment. If it cannot, a call that walks `..` from that directory waits, and `getcwd` in it and below it fails or, [on a silent node](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md), shows the old path.
   Such a call fails with `ESTALE` if [that takes too long](../bugs/the-parent-of-a-moved-directory-is-out-of-reach.md), or cannot be done, as when the directory has left the mounted subtree. Mounts below a moved directory may be detached.
   A directory that another node has removed is empty, and shows no links. So does an open FIFO. An open directory is kept as a file is. A FIFO and a working directory are freed, and show their last attributes [while some node remembers them](../bugs/a-removed-fifo-shows-old-attributes.md), and otherwise give `ESTALE`.
   A file that was opened only with `O_PATH` is kept alive only if its own node removes it. Once it has been freed, `fstat` shows its last attributes in the same way, and all else gives `ESTALE`.
5. **A `RENAME_NOREPLACE` whose source goes and whose target comes while it runs** may say `EEXIST`, where a local file system would say `ENOENT`
   (`do_renameat2` decides between its two lookups). Both are true by then, and POSIX allows either. No rename ever has two winners.
   Any `rename` can say `EISDIR` or `ENOTDIR` in that way. The node has such a call start again, [where it can](../bugs/the-kernel-refuses-a-rename-by-two-lookups.md#what-was-tried).
6. **A `sendfile` or a `splice` that overlaps a change of size** takes a page and the size at different moments (`filemap_splice_read`), so it could show zeros
   from past the end. A store to a hole that its own machine is still punching can be erased (`truncate_pagecache_range`). When another node has shortened a file,
   the node gives the kernel the new size by a call on its own mount. If no path leads there any more, as after `umount -l`, it goes through the caller's open files. An ordinary user's node cannot do so for a mapping
   whose descriptor is closed, so the file's last page gives `SIGBUS` after ten seconds, with a log line.
7. **`RWF_APPEND`, and the truncate with which the kernel follows a failed asynchronous write,** look like other requests (`fuse_write_flags`, `fuse_do_truncate`).
   The node tells them apart by the caller's system call in `/proc`, and by what it has submitted to AIO or io_uring. If a ring has reused the entry of a write that would
   overwrite what another node has just added, or cannot be read, as none can before Linux 6.10, the write fails with `EIO`. Nothing can be told for a caller in another PID namespace, and
   on a single-user mount. There, `RWF_APPEND` writes at the end that the kernel knew, and a write past the end from a bad address can cut
   off what another node appends meanwhile. A real `ftruncate` that directly follows a failed write, and goes to a size that the file has just had, can
   fail there with `EIO`. After any append, the descriptor's offset is wrong if another node's call has moved the end meanwhile.
   A truncate waits up to a second for the nodes that have the file open for writing to lower their kernels' size, and not at all if its own node has the file mapped.
8. **Pages that the kernel has handed out** are beyond a recall. A mapping or a `sendfile` checks no timeout (`filemap_fault`), so the node drops its pages
   when its lease ends, and its watchdog does if it is paused or dead; but see the [known issues](../../docs/known-issues.md). Pages in a pipe keep their contents. A read *into* a shared mapping pins its pages,
   and `invalidate_inode_pages2` drops them all the same if another node takes the mapped file's lock, if other bytes of the page are written, or if the file is mapped once more. A `read` or a `stat` drops nothing, on any node. After a drop the node writes those bytes itself. It cannot for a read from another Allmend mount, for an `O_DIRECT`
   read from another file system, or for a call that it cannot see, as in 7. Calls of i386 are seen. Those of x32, of other 32-bit processors, and by `int 0x80` from a 64-bit program are always in doubt. A read by io_uring that may have lost its pages is sent back for the kernel to make again, unless a worker makes it without `IOSQE_ASYNC`. Any other asynchronous read then fails with `EIO` if its buffer is in doubt.
   `process_vm_writev` pins pages too, and the node does not know of it. What it copies to a page that has been dropped meanwhile is lost.
9. **The kernel's timeouts start when the calling thread next runs,** and stop while the machine is suspended (`fuse_time_to_jiffies`). A recall waits
   for that thread, for as long as it is waiting for a processor, and [lends it a high priority](../bugs/a-starved-job-holds-up-a-file.md) for 50 ms each second. It waits only for 0.2 s if it is in another PID namespace. If it is kept off the processor for longer than that there, or while its node loses its lease, an attribute can stay
   for 20 ms too long, and a truncate that ends so late [sets the kernel's size back](../bugs/a-thread-that-runs-late-undoes-news.md). Pausing the node's process is safe.
10. **`sync` and `syncfs` reach only root's node, and only from Linux 6.18** (`fuse_sync_fs`). Unless the kernel offers `FUSE_HAS_SYNCFS`, which 7.3 does not, that also takes
    [a loop device](../../docs/operations.md#the-mounts-type). They then make all that the node has done durable, and wait for a node that is paused or has lost its disk. An `fsync` of any directory
    makes all that the node has done durable, and `mount -o remount,ro` does that too. Anything is durable within a second.
11. **What the kernel keeps by itself stays on one node, and with one name of a file:** `inotify`, futexes in a mapping, leases (`F_SETLEASE`), locks on directories, FIFOs and
    sockets. A name that another node gives the file counts as another. `ETXTBSY` keeps a program's writers and those who run it apart on all nodes, unless its execute bits are changed meanwhile.

Before Linux 6.6 no file can be mapped shared, even for reading: `mmap` fails with `ENODEV`, and the node says so when it mounts. Private mappings and programs work. On older kernels than 7.3, a lookup that is refused makes the kernel drop that name
(`fuse_dentry_revalidate`), which detaches what is mounted on it. The mount cannot be exported by NFS, since [its file handles do not last](../bugs/file-handles-do-not-last.md). `RENAME_WHITEOUT` is not supported.
`O_TMPFILE` takes Linux 6.1. Times of birth take Linux 6.6 and `--birth-times`, which is off because most `statx` calls that ask for them then cost a second request.
`FALLOC_FL_ZERO_RANGE` sets the range aside, and then zeroes it and moves the size in one step. A crash or a full volume can leave space set aside, and nothing else changed. Without `FALLOC_FL_KEEP_SIZE` it is refused in one race, with `EOPNOTSUPP` and no change: the range ends in the file's last page, another node or name is just shortening the file, and another thread reads it by a mapping or `splice`. Call again, or write zeros.
