# What FUSE forces on bytes, sizes and waits

**Problem.** Eighteen known issues were held to be beyond any server. Each proof was checked against the source of Linux 6.12.124, as Debian ships it: `fs/fuse`, `fs/locks.c`, `mm/filemap.c`,
and the clients in `fs/nfs` and `fs/ceph`. The source of 7.3, on which the tests run, was not at hand. What is said of NFS and CephFS is from reading those clients. Neither was run, and their servers were not read.
[Names](what-fuse-forces-on-names.md) have a page of their own.

**Result.** Three proofs fail, two more hold only in part, and one is a choice between two faults. Three of the issues have nothing to do with FUSE.

| What a program sees | The kernel's function | Verdict | NFS | CephFS |
|---|---|---|---|---|
| A mapping shows old bytes after `umount -f` | `fuse_abort_conn`, `filemap_map_pages` | Holds | A mapping is stale at any time, until something revalidates the file | Stale on a client that is cut off |
| A mapping goes by the old size when the extender was killed or its node died | `filemap_fault` | Holds | The size is cached for seconds | A fault waits for a capability |
| A write by io_uring says `EIO` | `fuse_write_flags` | Holds | Sees `IOCB_APPEND` | Sees it |
| The offset after an overtaken append is wrong | `generic_write_checks` | Holds | The appends overwrite each other | Picks the offset before it has the right to write |
| A punch erases a store | `fuse_file_fallocate` | Holds | The same | Holds off faults |
| A store past the end enters the file | `fuse_send_writepage` | **Fails** from Linux 6.17 | Its truncate clears no tail either | The same |
| `splice` gives zeros past the end | `filemap_splice_read` | Holds, on kernels that use it | The same function | Holds a capability meanwhile, or copies |
| A late writer raises the size past the end | `fuse_write_update_attr` | Holds for pages. For `SEEK_END` it failed, and is fixed | Sizes are set by the client itself | The same |
| A late thread leaves an old size or old attributes | `fuse_do_setattr`, `fuse_time_to_jiffies` | Holds for a program's thread. **The node's own are ours** | Cached for seconds | Held by a capability |
| A lease is believed after a hidden pause | None | Holds | Trusts its clock too | The same |
| `F_SETLEASE` holds on one node | `generic_setlease` | **Fails,** at a price | Refused without a delegation | Refused |
| A hung controller holds up other calls | None | Holds for data. **For commits it is ours** | The server's problem | No shared disk |
| A node writes to a restored snapshot | None | Holds | The server's problem | No shared disk |
| A node that is killed with its watchdog stays | `fuse_dev_release` | **Fails** on paper | No daemon | No daemon |
| A killed job waits behind another's call | `fuse_dio_lock`, `inode_lock` | Holds | Killable for writes, but not in a directory | Not killable |
| Overlapping truncates stop a mapped file | `truncate_pagecache` | Holds | A page's read needs no such wait | Truncates on a worker |
| A starved job holds up a file | `fuse_do_setattr` | Holds | Waits for no client | A starved holder delays a revocation |
| A new owner gets `EPERM` | `setattr_prepare` | Holds as a choice between two faults | The server decides | Checks its cached owner too |

## The proofs that fail

### A store past the end

[The proof](../bugs/a-store-past-the-end-entered-the-file.md) said that only a drop of the page clears its tail, and a drop loses pinned reads. It knew that from 6.17 a write-back clears the tail too, but took a `syncfs`
of the whole mount for the only way to ask for one. The node now has `sync_file_range` for one file's pages (`Kernel::send_dirty_pages_of`).

A probe on a real mount under 7.3 stored at offset 6,000 of a file of 5,000 bytes, and extended it, 20 times in each of three ways. The program itself made the `sync_file_range`.

| Before the extension | Stray bytes after `write` | `fallocate` | `ftruncate` |
|---|--:|--:|--:|
| nothing | 20 | 20 | 20 |
| the last page's write-back is started | 0 | 0 | 0 |
| it is waited for | 0 | 0 | 0 |

So the node could send the last page before it extends a file that is mapped for writing. In a truncate it can only start that, since `fuse_set_nowrite` holds the request back until the reply.
That proved to be enough, and [has been built](../bugs/a-store-past-the-end-entered-the-file.md#fix). Before 6.17 the proof stands, and [storing zeros](../bugs/a-store-past-the-end-entered-the-file.md#storing-zeros-over-the-tail-was-tried) gave wrong answers.

6.12.124 clears the tail by itself in an extending truncate or `fallocate`, and in a cached write. That does not help here: our writes are direct, and the node raises the kernel's size before it replies, so the kernel sees no extension.

### Leases

It is true that `generic_setlease` sends no request. But it goes by the inode's counts of local opens (`check_conflicting_open`), and the node can open its own mount.
In a probe, a local writer made `F_SETLEASE` say `EAGAIN`, and a local open for writing sent the lease's holder `SIGIO`. So a node could repeat every other node's open on its own mount.

It cannot know which files have a lease, so every `open` would have to ask, and wait for, each node that has the file open. A library is open on all of them, and a silent node would stop every start of a renderer.
Not built, and [to refuse all leases](../bugs/running-program-is-guarded-on-one-node.md#why-there-is-no-fix-for-leases) fails calls that are right. The other half of that issue, a program that is started while it is open for writing, is fixed.

NFS 3 and CephFS have `simple_nosetlease`. `nfs4_add_lease` grants a lease only under a delegation.

### A node that is killed with its watchdog

`fuse_dev_release` ends the connection only with the last descriptor, and a thread that sleeps in a notification holds one. But pages can be dropped without a notification: any `mmap` of a descriptor
that bypasses the cache calls `invalidate_inode_pages2` (`fuse_file_mmap`). A process without the device could make that call. The kill would then close the last descriptor, and free it.

That drops whole files only, where the node often drops a range so as to spare pinned pages. It holds the process's `mmap_lock` while it sleeps, so each drop needs a process. And an ordinary user's node cannot open every inode.
[A probe](../bugs/killed-node-waited-for-its-own-reply.md#doing-without-notifications-was-tried) showed that it misses the notification that hangs. `umount -f` ends the hang, and nothing is lost.

## The proofs that hold in part

**Late threads.** `fuse_do_setattr` stores the reply's size whenever its thread next runs. It compares `attr_version` only to zero the timeout. So the node must wait for that thread, which lets a starved job hold up a file,
or go on, which leaves an old size. It waits for every thread that it can see. A timeout that starts late could be avoided by giving none, at the price of a request for every check of permissions.
How long the node waits for its *own* threads is its own choice.

**A hung controller.** A write that may still land forbids any other write to its place, on any shared disk. But a commit or a heartbeat need not go to the same place.
[That change of the format](../bugs/a-hung-controller-held-up-bystanders.md#what-was-tried) has not been built.

**A new owner.** `fuse_do_setattr` skips the check (`ATTR_FORCE`) on a mount without `default_permissions`. But there the kernel [checks nothing](../bugs/kernel-allows-without-asking.md) for the calls that send no request.
A false refusal is better than a false grant. `nfs_setattr` leaves the check to the server; `ceph_setattr` calls `setattr_prepare` first.

## The proofs that hold

**After `umount -f`.** A load from a mapped page enters no file system. An aborted connection takes no notification and opens no file, so with no descriptor left nothing reaches the pages but ending the process.
On a mount that is alive, how many pages the watchdog can drop is our limit and not the kernel's.

**A killed extender.** `filemap_fault` compares with `i_size` and asks nobody. The size can reach another kernel before the change, and be false if that fails, or after it, and be late if the caller cannot wait.
In both cases of this issue, no call has returned success.

**Appends.** `fuse_direct_write_iter` calls `generic_write_checks` before any request, and `fuse_write_flags` passes the descriptor's flags without `IOCB_APPEND`. The reply has only a count.
`nfs_file_write` and `ceph_write_iter` fetch the size and then write there, so their offset is where the bytes went. Nothing in either client keeps another from picking the same place. Ours keeps both appends, and gets the offset wrong.

**A punch.** `fuse_file_fallocate` takes `invalidate_lock` only for DAX. Of the other takers of that lock, `filemap_invalidate_inode` is not called by FUSE, and `do_dentry_open` holds it only for a moment, for huge pages.
A node could refuse to punch any file that might be mapped, but `mmap` sends no request, so that is every file that is open for reading and writing. `nfs42_proc_deallocate` clears the pages after its reply, as FUSE does.
`ceph_fallocate` takes the lock.

**`splice`.** `filemap_splice_read` takes its pages, and then reads `i_size`, with no lock. `fuse_notify_store` raises the size before it copies. The surprise: in 6.12.124 `fuse_splice_read` uses `copy_splice_read` for a descriptor
that bypasses the cache, so there every `splice` is a plain read, and no issue about `splice` should arise. On 7.3 the tests show that it uses the page cache.

**A late writer.** `fuse_write_update_attr` raises the size in the writer's thread, with no look at `attr_version`. A seek is safe: `fuse_file_llseek` takes the inode's lock, which the writer holds until then, so the seek's request
proves that the writer has left (`Inode::locked_anew`). A fault and a `splice` take no such lock.

**Overlapping truncates.** `fuse_do_setattr` and `fuse_change_attributes` call `truncate_pagecache` without `invalidate_lock`, and sleep on any page that a fault has locked. If the file has grown again, that page's bytes would be cleared,
so its read can be wrong, wait for ever, or fail. It fails. The ten seconds before that are ours.

**A killed job.** `fuse_dio_lock` and the VFS use `inode_lock`, which no signal ends, and the waiter has sent no request. `nfs_start_io_write` uses `down_write_killable`; `ceph_start_io_write` does not.

**A hidden pause, and a restored snapshot.** Neither proof uses the kernel. A machine cannot tell a pause that no clock saw from none, and a node cannot tell a disk that has all that it checks from the present one.
NFS (`cl_last_renewal`) and CephFS (`s_cap_ttl`) count their leases in jiffies.

## Wrong guesses

- That NFS and CephFS get appends right because they see the flag. They see it, and have a worse race.
- That a kernel's number says how it behaves. A stable 6.12 has two changes that the 7.3 of our tests lacks.
