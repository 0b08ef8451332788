# A store past the end of a file enters it when its node extends it

**Open.** A fix was made and taken out again.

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

A write-back without a drop clears what lies past the end only since Linux 6.17. The node can ask for one only by a `syncfs` of the whole mount, which every extending write would pay for, and which a truncate cannot wait for.
A notification that stores zeros waits for the page's lock, and so can land after the truncate, over a later store.

## Test

The three `…_takes_no_stray_store_into_the_file` in `exactness::strays` are expected to fail. `neither_growth_nor_a_change_of_times_drops_a_mapped_page` there,
and the guard `tests/known-bugs/bytes/read_from_another_mount.py extend`, fail with the fix that was undone.
