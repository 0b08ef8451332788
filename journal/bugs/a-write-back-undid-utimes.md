# The write-back of an earlier store undid `utimes`

## How it showed

Found by an independent tester of what programs see. A job filled a file through a mapping, set its times, and called `fsync`. The mtime was then the present.

## Cause

The node hears of a store only at its write-back, and stamps the file then.

## Fix

A change of the mtime first has the file's pages written back, by a `syncfs` of the node's own (`collect_stores_of`, in `fuse/src/calls/stores.rs`). The kernel holds up write-backs only for a truncate, and the node holds no lock while it waits.

If the flusher is held up, the file's pages are [sent by themselves](one-file-stopped-the-saving-of-stores.md).

## A bug that the first fix brought

Found by an independent tester of the fix, which dropped the pages as well. On one node, a `touch` then lost up to 10 MB of an `O_DIRECT` read into the mapping, since [a drop ignores pins](read-into-a-mapping-was-lost.md).
And reads by io_uring into it said `EIO` from then on, as they may once pages have been dropped. So no page is dropped for the sake of a time, unless the node has no way at all to its mount, and so drops them every 0.3 s to save them.

## Test

`exactness::mappings::the_write_back_of_a_store_undoes_no_time_that_was_set_after_it`, and `exactness::strays::neither_growth_nor_a_change_of_times_drops_a_mapped_page`.

## Cost

`utimes` or `touch` of a file that is mapped on that node, and open for reading and writing, has the kernel send all the mount's dirty pages, and waits for that file's.
