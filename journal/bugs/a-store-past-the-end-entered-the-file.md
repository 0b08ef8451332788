# A store past the end of a file enters it when its node extends it

**Fixed from Linux 6.17,** but for two rare cases. An earlier fix was taken out again.

## How it showed

Found by an independent tester of what programs see. A job stored at offset 6,000 in its mapping of a file of 5,000 bytes, and extended the file. Every node then read the stray bytes, where ext4 gives zeros.

## Cause

Nothing drops the page with the old end before the size rises. It is later written back whole.

## What was tried

A write or an allocation that reached past the end first had that page written back and dropped. A truncate cannot wait for that, since the kernel sends no write-back until it has been answered.
So the node only started the drop, watched its own thread's stack until that had locked the page, and cut the one write-back at the old end. An independent tester of the fix found two new bugs:

- [A drop ignores pins](read-into-a-mapping-was-lost.md). So on a single node, reads by io_uring into the mapping said `EIO` once the file had grown, and an `O_DIRECT` read into its last page could be lost.
- The functions in the stack have other names on Linux 7.3. Each truncate gave up after 100 ms, with the page locked.

To lose a read that a correct program has made is worse than to keep a store that no program should make. So the fix was undone.

A write-back without a drop clears what lies past the end only since Linux 6.17. It was thought, wrongly, that only a `syncfs` of the whole mount could ask for one, and that a truncate would have to wait for it.
A notification that stores zeros waits for the page's lock, and so can land after the truncate, over a later store.

## Fix

Before a call extends a file that is mapped for writing, the node has the last page written back by `sync_file_range` (`cache/strays.rs`). The kernel clears the tail as the write-back *begins*.
So a truncate, which holds the request back until its reply, need only start it. No page is dropped.

It costs one call of the node's own, and only if the old end lies inside a page that has been filled. An append drops that page in any case, and pays nothing.

## What is left

- Kernels before 6.17 clear nothing.
- By reading: a call that does not wait is `WB_SYNC_NONE`, which `fuse_writepages` passes over while the connection is congested. That is the only kind that a truncate can make.
- The node waits a second for its call, and then extends the file anyway. The call can be stuck behind a drop that waits for this very truncate, though that drop has then cleared the tail itself.
  To fail the extension would hurt every correct program, for the sake of one that stores past the end.

## Storing zeros over the tail was tried

For the older kernels, the node sent zeros for the tail by `FUSE_NOTIFY_STORE` before each extension, and waited for that. It is in "Try waiting without limit where five waits give up, and storing zeros over a stray store".
With that in place of the write-back, all five tests of `exactness::strays` passed on 7.3. But 2 of 2,500 seeds of `--syscalls` under `stalls,hot` (3002677 and 3002849) then gave bytes that no order of calls explains, where none did without it.
They were not traced. By reading, the notification raises the size before the file has grown, and nothing ties it to the lock, so it can land on bytes that have been written since. A correct program would pay for a faulty one, so it was undone.

## Test

The three `…_takes_no_stray_store_into_the_file` in `exactness::strays` fail with `4eb8f01`. `neither_growth_nor_a_change_of_times_drops_a_mapped_page` there,
and the guard `tests/known-bugs/bytes/read_from_another_mount.py extend`, fail with the fix that was undone.
