# A job that had only read could not end without the disk

## How it showed

A job that had read a file stayed in its `exit` for as long as its node was cut off, or the disk stalled.

That was known as a wait. It also failed `a_writer_can_be_killed_behind_the_read_ahead_of_a_job_that_has_ended` once, on a slower machine, after every run here had passed.
That test stalls the disk and then has three readers end in turn. It passed only if all three were through before the lease ran out.

## Cause

Every success but a few waited for the lease, so that a node which wakes fenced confirms nothing. That included the `FLUSH` of each `close`.

## Fix

A close needs no lease if its descriptor cannot write, nothing of the file is unconfirmed on this node, and nobody on this node has a lock on it. Such a close promises nothing.
So a fenced node answers it until it learns of the fence, which narrows promise F3.

To widen the test's margin was the other way. It would have left the wait, and the race.

## What is left

While a mount with `--rejoin` changes hands, every close waits for the successor.

## Test

`a_job_that_has_only_read_ends_while_its_node_has_no_lease`, in `tests/recovery/killing.rs`. It lets the lease end first, and checks that a writer and the holder of a lock still wait.

`so_it_can_if_that_job_ends_after_its_nodes_lease` is the test that had failed, with the lease over first. A tester (a model) found this cause independently: at `13624fb9` the old test failed 23 of 53 times on starved cores.
