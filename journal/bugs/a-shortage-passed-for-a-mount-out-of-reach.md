# A shortage passed for a mount that is out of reach

A tester (a model) found it, in 4 runs of 4.

## How it showed

A node could start no thread, or had no descriptor to spare. Another node moved a job's working directory, and its `getcwd` said `ENOENT`, also after the shortage.
Without descriptors, an `open` or a `stat` said `EIO` after another node's `chmod`, and a read waited after its truncate.

## Cause

A walk needed a new thread, and each call on the node's own mount two or three descriptors. A failure to get them counted as final, like a mount to which no path leads. [The looks into `/proc`](a-failed-look-passed-for-an-answer.md) had had the same mistake.

## Fix

- An own call that cannot reach its inode tries again on a thread with an empty table of descriptors, as those looks do (`mount/src/device/own_calls.rs`).
- A walk that can start no thread borrows one that the pool for own calls has kept, one walk at a time. Any other tries again (`walker.rs`).

Only to try again until the shortage ends was not enough. A rename waits until the other nodes have followed, so one node at its `TasksMax` would have held up theirs for good.

## Cost

An own call that fails for another reason costs one more thread and one more try.

## What is left

The errors are as before if the node lacks both threads and descriptors, or if its limit is too low even for an empty table. Without threads, `/proc` can keep the old path of an open file that another node has renamed.

## Tests

`a_node_follows_a_move_and_takes_a_new_mode_meanwhile` and `so_it_does_while_it_can_start_no_thread`, in `tests/rejoining/shortages.rs`.
