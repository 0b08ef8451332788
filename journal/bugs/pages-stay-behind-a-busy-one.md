# Pages stayed behind a busy one while their node was silent

Open after `umount -f` for a file that has no descriptor, for more than about a thousand busy pages, and for the old end on a silent node that has no [read gate](../decisions/read-gate.md).

## How it showed

A node was paused while a read-ahead had a page of a file locked. The watchdog dropped the pages before that one, and those after it stayed.
Once the node is fenced they can be stale, until it wakes or is killed. A dirty page did the same, also on a node that runs but has lost its disk.

## Cause

`invalidate_inode_pages2_range` goes through a file in order, and waits for each page's lock and write-back. Only the node can end those waits.

## Fix

When a drop stands still, the watchdog combs that file from its end, in ever smaller ranges, and leaves each blocked drop to a process of its own (`kernel/combing.rs`).
Whatever lies behind the last busy page goes after a dozen steps of 2 ms. A node that may have dirty pages and has no lease lets the watchdog do this too.

After `umount -f` the kernel takes no notification, and opens no file. But to map a descriptor drops its file's pages without a request (`fuse_file_mmap`).
So before it leaves, the node borrows the descriptors that programs have, and maps each (`kernel/forced.rs`).

## What was tried

Each busy page takes a process, since no notification skips one or says which it is. The combing stops at 1,024, so pages before the last thousand busy ones can stay, unless they lie before the first.

On a silent node `sendfile` stops at the size that the kernel has, and sends no request. So does a read by AIO or io_uring. To raise the size is what a dead node's watchdog does. Here the node may come back, and an append that had begun
meanwhile would go by that size: `generic_write_checks` would kill a program that has a limit, and leave any other with a wrong offset.
That was built for the files that are open only for reading, and [taken out again](a-hidden-end-killed-appenders.md): it gave wrong answers on healthy nodes.

After `umount -f` a mapping whose descriptor is closed has none to borrow, and opening its entry in `/proc/PID/map_files` sends a request. `process_madvise(MADV_PAGEOUT)` was tried on it: that takes
only the pages which this process alone has touched, and leaves those that were read ahead. The other files' pages go a moment after the unmount, and other nodes can change them meanwhile.

None is dropped either if the watchdog is killed with its node, or could not start.

## Test

`a_paused_node_loses_the_pages_that_lie_behind_and_between…` and `a_node_without_its_disk_loses_the_pages_that_lie_behind_a_dirty_one…`, in `tests/coherence/stale_pages.rs`.
Also `a_forced_unmount_leaves_no_pages_of_a_file_that_has_a_descriptor`. For the rest, `a_forced_unmount_leaves_no_pages` and `…_among_thousands_of_dirty_ones` there.

## Cost

Up to 1,024 sleeping processes for each silence of a node with busy pages. They count towards the machine's load average.
