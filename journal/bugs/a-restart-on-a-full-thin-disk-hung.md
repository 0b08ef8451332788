# After a restart on a full thin disk, every change hung for good

## How it showed

Found by an independent tester of thin disks. The storage was full, the nodes made a few hundred KiB of commits, and all were restarted. Then every change waited, `rm` too, and another restart did not help. Nothing was lost.

## Cause

On a full disk a node's reserve slides along its ring behind the tail, but a new journal begins at the start of the ring. And a journal never unmapped the 500 KiB or so that its next transaction could reach.
An old reserve that lay there, and not at the very start, was of no use to the first commit or to any other node.

## Fix

A journal's first UNMAP begins right after the open commit (`unmap_up_to` in `journal/src/reserve.rs`). Transactions wait for it, as for any that they could meet.

A second tester found that it still hung if the slot's ledger called its ring unmapped. That mark lasts until the ledger changes, and a node that only overwrites fills its ring without changing it.
So a journal that seeks room no longer goes by the mark.

## Test

`a_node_that_comes_back_to_a_full_disk_can_use_its_old_reserve_wherever_that_lies` and `so_it_can_if_its_ring_was_once_marked_as_unmapped`, in `fs/tests/fs/thin_and_full.rs`.

## Cost

Once in each mount, on a full disk, transactions wait for one UNMAP.
