# Truncates through two names stopped a mapped file for ten seconds, and brought old bytes back

The old bytes are fixed. The stall is open on a machine that is badly overloaded, and very rarely on any.

## How it showed

Processes stored to a mapping and truncated its file through two names on one node. All of them stood still for 10 s at a time, and the node logged that
"the kernel has not taken its size". A fault could then end in `SIGBUS`. And when a file was cut through one name and at once extended through the other, it got its old bytes back.

## Cause

Each name has an inode of its own in the kernel, and a truncate holds up the write-back of its inode's pages until it is answered.

A thread that was clearing the first inode's pages waited for one that was being filled. That fill waited for the second inode's dirty pages, and the truncate that held those up waited for the thread.
The node ended this cycle by [overtaking the thread](stores-zeroed-a-synced-write.md), after which the fill and the thread waited for each other.

And a truncate dropped the other inode's pages before the cut and after it, but let them be filled in between. A page that was dirtied then could be held up until the file had been extended again.

## Fix

One rule in place of the two drops (`cache/truncators.rs`): a size is lowered only while the file's other inodes have no pages, and those of a mapped file get none until the thread has left its call.
A thread is now overtaken for held-up write-backs only if that inode has pages.

One inode for all names would end both bugs too. But the kernel then answers a `rename` between two of the names by itself, wrongly if another node has just moved the file (`cache/inodes.rs`).

The simulator showed a third way into the stall, with one name. A write raised the size just after the node's own `stat` had lowered it, while that thread was still clearing pages.
The next fill needed the size lowered again, and a truncate that waited for the thread forbade that. Now the `stat` waits for the writes that have been answered, and a write that raises the size waits for the thread.

Left: a thread that sleeps for too long is still overtaken, and if it then meets a page that is being filled, the two wait for each other. Before the rule, every run through two names stalled.
With it, 9 of 48 did on a loaded machine. Waiting longer for the thread did not help: a fill through the other name had taken its turn without looking again for such a thread. It now does, and none of 48 runs stalled,
but a seek can still lower the size just after that look.

Under `ALLMEND_SIM=stalls,hot,new` the simulator showed the commonest way to be overtaken. A fault had locked its page, and got no processor to send the `READ`. The truncator slept on that page, no request explained
that, and after 0.25 s it was taken to be behind the call that waited for it. Another node then extended the file, so the page could not be filled.
Now the node reads from `/proc/TID/wchan` whether the thread sleeps on a page, and if so waits for 4 s. Nor does a size that is lowered only for an append's sake overtake anybody.
In 3,000 such seeds, 9 threads were then overtaken where 48 had been, and one fill gave up where 8 had.

The simulator found one way that needs no overload (seed 61059323 of `--syscalls`, on `e2fdc14`). Another node emptied the file, and the node's own `stat` slept on a page that a `splice` was reading. A late writer raised the size behind it.
An allocation then kept the size from being lowered again, so it was let go ahead of the `stat`, and extended the file over that page. Zeros there could get a store that the `stat` would erase, so the `splice` failed with `EIO` after 11 s.
In seed 61107470 a truncate was let go ahead instead, and another node extended the file.

A punch has a way of its own, with no truncate (seed 74031642 of `--syscalls`, on `a984afa`). A recall waits for a punch for 3 s (`PUNCH_MAX`), counted from when it begins to take back the pages.
The disk was away for longer than that, and a punch began when it was back. So the lock went between the hole and the reply, and another node stored into the hole.
A fault had locked that page here. It could not be filled with bytes that the puncher would clear, and the puncher slept on it. After 10.6 s the fault ended in `SIGBUS`. No byte was seen to be lost.
The calls and replies are in the trace; that the 3 s had run out is inferred from the code.
To count the 3 s from the first punch that the recall meets mended that seed, but not a stall in the middle of that punch. Now the time in which the punch uses the lock does not count, and once the hole is made the recall waits for the reply, unless its lock is void.
`a_punch_that_stalls…`, in `tests/exactness/truncators.rs`, aims both. The limit stays for a punch that has yet to make its hole, or to announce a new size, since that may wait for other nodes.

Three more ways to be overtaken were of our own making:

- A thread that had left its call and slept on another file's page looked like a truncator, unless the node could read its stack. [The inode's lock](a-sleeping-truncator-erased-a-store.md) now tells.
- A truncate overtook the node's `stat` after 0.25 s, as if that waited for a write-back, while it slept on a fill that was merely slow (seed 2000252 under `stalls,hot,new`). That time now counts only while fills are held off, or there is none.
- A fill overtook sleepers by a look at the size that could be older than their sleep. This was found by reading.

`--log debug` says why each thread is overtaken.

## What was tried

The wait cannot be without limit: the thread may have left its call, and sleep on another file's page, whose node waits likewise for this one.
And a truncate that holds up the write-back for which the node's own `stat` waits must still overtake that after 0.25 s, since only its reply ends the wait (`fuse_release_nowrite`).

## Test

`truncates_that_overlap_do_not_stall_a_mapping`, which is expected to fail now and then, and `bytes_that_were_cut_off_stay_away_when_the_file_is_extended_through_another_name` in `exactness::mappings`, and
`a_write_does_not_raise_the_size_behind_a_thread_that_is_still_lowering_it` and `a_truncator_is_not_overtaken_while…` in `crates/fuse/src/cache/size/tests.rs`.
`a_mapped_page_is_filled_though_an_allocation_has_overtaken_the_thread_that_sleeps_on_it` there is expected to fail.

## Cost

A fault through one name waits for a truncate through another.
A thread that goes from a truncate to a long wait for some other page can keep the file from other nodes for 4 s.
