# One mapped file that waited for a silent node stopped the saving of all stores

## How it showed

Found by an independent tester of what programs see. A node extended a mapped file that a paused node had open, and stored to it. It then stored to another file, and was killed 1.7 s later. That store was lost.

## Cause

The write-back of a page announced the file's size like any write, and so waited for the paused node. And one loop saved all files: it asked the kernel for no more pages until every write-back had ended.

## Fix

The write-back of a page announces nothing (`Fs::write_for`). It extends nothing, and the call that did is still announcing that.

A write-back can wait for other reasons, such as a call that has the file locked and waits for a directory. So each file is now saved by itself, and one whose write-backs have stood still for 0.3 s is passed over (`fuse/src/calls/stores.rs`).
Only its first such stall counts. Each `syncfs` sends that file's pages too, and on a slow disk a `read` that waits for the last of them could starve.

## What was tried

That is not enough: the new test failed one time in seven. A `close` that waits for such a write-back keeps its inode marked `I_SYNC`, and the kernel's flusher sleeps on that, so no `syncfs` sends anything.
Dropping the other files' pages writes them back without the flusher, and passed the test. It was undone, since [a drop ignores pins](read-into-a-mapping-was-lost.md):
it could lose a read into a mapping that `msync` then confirms, on one node. An independent tester of that fix showed the loss in 4 runs of 4, with an `O_DIRECT` read
from a local disk while one block of another mapped file was slow. The stores that it saved had been confirmed to nobody.

What works is `sync_file_range`, which sends one file's pages from the calling thread and drops none. The node uses it for each file while the flusher is held up, and for an unlock or a `futimens` after 0.1 s.
The first version had three faults. It started two threads for every file at once. The close of its descriptor waited for the write-backs, and so could stop the flusher itself, until own opens got `FOPEN_NOFLUSH`.
And it left `futimens` and unlocks to the flusher. Those need all three flags, since with fewer the kernel may pass over pages (`WB_SYNC_NONE`).

It does not replace the `syncfs`: that is one call for any number of files, and no watch sees it.

## Test

`stores_become_durable_while_another_node_has_yet_to_hear_that_their_file_has_grown` and `stores_are_saved_while_those_to_another_file_are_held_up`, in `tests/exactness/saving.rs`.
Also `stores_are_saved_while_a_close_of_another_file_is_held_up`, and `a_time_is_set_and_a_lock_given_up_while…` in `busy.rs`.

## Cost

An `msync` no longer waits until other nodes' mappings have the size from an extension that has yet to return.
