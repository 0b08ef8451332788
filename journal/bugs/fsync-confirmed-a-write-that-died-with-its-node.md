# `fsync` confirmed a write that had died with its node

Found by a tester (a model), with PostgreSQL: up to 252 of 40,000 committed rows had their old values after one kill.

## How it showed

One process wrote, and its node was killed within 5 ms. The successor barred that process. Another, which had the file open, called `fsync` and was told that all was well.
So was a caller on another node, with or without `--rejoin`.

## Cause

The tables said which jobs and descriptors depended on a write, but a loss was never charged to the file. Other nodes could not know of it at all.

## Fix

- The tables list each inode with unconfirmed writes (`Stake::Writes`). Before it serves, the successor counts a loss in that inode, as for a write that the disk refuses.
  Only `fsync` reports it. A `close` that did would fail every `echo` into a log that an agent shares with its jobs.
- That comes too late for other nodes, and a plain mount has no successor. So a change to a file that another node has open is durable before it returns.
  A node that opens the file later recalls the lock, which writes everything back.

## What was weighed and not built

- The keepers could tell openers that an exclusive holder has died. But a lock stays exclusive for 2 s after a close, so most of those errors would be false.
- The writer could commit a presumed loss before it buffers, and take it back after each write-back. That costs a commit for each burst, not each write. It needs more states, and gives an error where this fix keeps the bytes.

## Cost

Each write to a file that is open on another node, as under `tail -f`, waits for its data and a commit. It goes on doing so after that node has closed the file, until the file grows or its lock moves.

## What is left

An `fsync` of a *directory* on another node still succeeds after a plain mount has died with names that it had not confirmed. So does one through a descriptor that was opened after the death, unless a successor has counted the loss by then.
`an_fsync_of_a_directory_covers_the_names_of_a_node_that_has_died` is expected to fail. Programs open a directory just to sync it, so only a commit for every change of a name would mend that, as under `--rejoin`.

## Stores to a mapping

The first fix left those out, as two testers (models) found. A successor counts them, but late, and a plain mount has none.
So a mapper now counts a loss in advance, if another node has the file open, and takes it back with the pages (`fs/src/data/presumed_loss.rs`).

That costs two more commits each time that such a file's pages come to a node. **The error is false if the dead node had only loaded,** or had synced, and nothing can tell.
With `--rejoin` the successor's count gives a second error.

That falls short of F1. At first `torture` and the simulator allowed it in silence, as a review found, and the simulator four times for each death, whenever the descriptor had been opened.
Now each takes one such error for a descriptor that was open at the death, and reports it as a known issue. Any other fails the run:
`a_dead_mapper_fails_one_sync_of_a_descriptor_that_was_open_and_that_is_reported`.

The tests are `an_fsync_on_another_node_covers_the_stores_of_one_that_has_died` and `but_does_not_fail_for_a_mapper_that_had_given_up_its_pages`.

## Tests

In `tests/rejoining/losses.rs`: `another_jobs_fsync_fails_once_for_a_write_that_is_lost` and `an_fsync_on_another_node_covers_the_changes_of_one_that_has_died`.
