# Pages stayed behind a busy one while their node was silent

Fixed for pages that are being read, and after `umount -f`. Open for over a thousand dirty pages, with `--writable-mappings`. A node [no longer serves without a read gate](a-node-served-without-its-read-gate.md).

## How it showed

A node was paused while a read-ahead had a page of a file locked. The watchdog dropped the pages before that one, and those after it stayed.
Once the node is fenced they can be stale, until it wakes or is killed. A dirty page did the same, also on a node that runs but has lost its disk.

## Cause

`invalidate_inode_pages2_range` goes through a file in order, and waits for each page's lock and write-back. Only the node can end those waits.

## Fix

When a drop stands still, the watchdog combs that file from its end, in ever smaller ranges, and leaves each blocked drop to a process of its own (`kernel/combing.rs`).
Whatever lies behind the last busy page goes after a dozen steps of 2 ms. A node that may have dirty pages and has no lease lets the watchdog do this too.

### Thousands of busy pages

The combing ends at 1,024 processes, which was taken for rare. But one read-ahead locks up to 1,024 pages, so two threads that fault in one texture are enough. With 2,048 on each side of a page, it was still there after another node's `fsync`:
on a node that was paused, with and without `--rejoin`, killed, or cut off.

**Whoever reads the requests knows the busy pages,** and drops the ranges between them at once (`device/fills.rs`). That is a node without a lease, or a successor from its start. A paused node reads none.
So a recoverer now tells every watchdog of the fence. If combing is not over by then, the watchdog fails the requests, or with `--rejoin` kills its node, which would never serve again. The recoverer waits for up to 10 s until the pages have gone.
At first it killed any node. But a fenced one is promised to exit with a status, and `torture` holds it to that.

| In its place | Why not |
|---|---|
| More processes, or all at once | One for each busy page: 65,000 for 64 threads, at each pause. |
| Fail the read-aheads, which the kernel repeats page by page | Each thread still keeps a page, and a kernel with large folios could not be told from one that reads ahead. |
| The watchdog reads the requests | A node that wakes must have them all, in order. |
| Drop only what the node has filled | The kernel evicts pages unseen, and asks for them again. |

### After `umount -f`

Linux 6.1 and 6.12 still take notifications, so the node drops all pages before it gives up its locks. That none is taken was a wrong guess from 7.3, whose `fuse_dev_do_write` refuses them once the connection has ended.

There no file opens either. But to map a direct descriptor drops its file's pages without a request (`fuse_file_mmap`), so the node borrows the descriptors that programs have (`mountpoint/forced.rs`).
One that uses the page cache drops only the pages that nobody uses. If any is left, its holder is killed.

A mapping whose descriptor is closed has none to borrow. Unless its inode was seen without pages, whoever has it in `/proc/PID/maps` is killed (`rejoin/jobs/mappers.rs`). The search is repeated for processes that start meanwhile.

At first the node guessed instead. It noted who had opened and who had closed each descriptor, and killed their groups and descendants. That missed [some daemons](#what-was-left), killed jobs that had only read, and cost two system calls at each `open`. A tester (a model) also found that it missed every mapping from before an upgrade. It has been taken out.

If the connection ends before the watchdog has dropped the pages of a paused or dead node, it starts the same work in a process of its own (`watchdog/evictor.rs`). So `kill -9` of a node, with `umount -f` at once, can kill a job that
has a file open. The tests' rig does just that to end a farm, and so now kills the watchdogs too.

The search takes one look at each process, once, and only if pages are left. A process whose memory is locked by a call on another hung file system keeps the node from leaving for 30 s, and it then stops.
It cannot reach `init`, a process outside the node's PID namespace, or a descriptor that is in flight in a socket.

## What was left

Under the guess, a process escaped that had inherited the mapping without ever having the descriptor, has left the group and the session, and has lost its parent. So does one that the node has not heard close it, and `init`.
This argument was to put that outside. [A second reader (a model) rejected its third step](../checks/second-reading-of-the-last-rows.md#proofs-that-do-not), and the search has since been built.

1. Once the connection has ended, only a descriptor of that inode drops mapped pages, and none can be opened.
2. To have one in time, the node must open the file itself while it is in ordinary use, since nothing announces the unmount, and no request tells of a mapping. A second open breaks a write lease or has it refused, with no fault (term 1).
3. That process need never send a request, and nothing links it to the opener. Only `/proc/PID/maps` shows it (term 5).
4. To keep others from changing the file would last for as long as that program likes (term 2).

## What was tried

Each busy page takes a process, since no notification skips one or says which it is. The combing stops at 1,024, so pages before the last thousand busy ones can stay, unless they lie before the first.

On a silent node `sendfile` stops at the size that the kernel has, and sends no request. So does a read by AIO or io_uring. To raise the size is what a dead node's watchdog does. Here the node may come back, and an append that had begun
meanwhile would go by that size: `generic_write_checks` would kill a program that has a limit, and leave any other with a wrong offset.
That was built for the files that are open only for reading, and [taken out again](a-hidden-end-killed-appenders.md): it gave wrong answers on healthy nodes.

After `umount -f` a mapping whose descriptor is closed has none to borrow, and opening its entry in `/proc/PID/map_files` sends a request. `process_madvise(MADV_PAGEOUT)` was tried on it: that takes
only the pages which this process alone has touched, and leaves those that were read ahead. NFS keeps its pages after `umount -f`, and CephFS fails the next fault.

None is dropped either if the watchdog is killed with its node, or could not start.

## Test

`a_paused_node_loses_the_pages_that_lie_behind_and_between…` and `a_node_without_its_disk_loses_the_pages_that_lie_behind_a_dirty_one…`, in `tests/coherence/stale_pages.rs`.
All four in `tests/rejoining/pages.rs` fail without the drop between fills and the end of a fenced node.
Also `a_forced_unmount_leaves_no_pages_of_a_file_that_has_a_descriptor` and `tests/coherence/forced_unmount.rs`. There `nor_does_one_that_has_never_had_the_descriptor` fails with the guess. For the rest, `…_among_thousands_of_dirty_ones`.

## Cost

Up to 1,024 sleeping processes for each silence of a node with busy pages. They count towards the machine's load average.

A recovery takes up to 0.1 s longer if the watchdog does not answer, now without `--rejoin` too. While pages are held up it waits for a successor to start.
