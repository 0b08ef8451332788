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

## Directories, and descriptors that are opened later

That fix did not cover an `fsync` of a *directory* on another node, nor one through a descriptor that was opened after the death. Programs open a directory just to sync it.

Nothing is free here. Before a call returns, either the change or some evidence of it must have left the machine.

| Option | Cost | Outcome |
|---|---|---|
| The keepers know which exclusive locks the dead node had. Fail an `fsync` of those files. | None | By reading: a directory's lock stays for as long as nobody wants it, so nearly every such error would be false. |
| Commit a presumed loss in each file and directory before a burst of changes, and take it back afterwards. | A commit for each burst | By reading: a job that is retried on a healthy node would get `EIO` from the `fsync` of its own directory, as would SQLite's rollback. That breaks F1 at every crash. |
| Only names wait for their commit, as on NFS. | Writes 40 us, a small file 3,270, `unlink` 1,350 | Measured. It leaves the half about data open. |
| **Every change waits, as under `--rejoin`.** | Below | No error and no new state. Mounts that are not told of `sync` did so already. |

One client, a disk of 250 us, four busy cores, three runs in turn. Microseconds for each:

| | a write of 4 KiB | of 1 MiB | a new file of 4 KiB | `unlink` | `mkdir` |
|---|---|---|---|---|---|
| buffered | 37, 39, 41 | 1,632, 1,875, 1,525 | 1,964, 1,984, 1,854 | 78, 87, 73 | 72, 84, 73 |
| every change waits | 1,819, 1,750, 1,681 | 4,519, 4,131, 4,286 | 3,330, 3,095, 2,989 | 1,345, 1,229, 1,261 | 1,401, 1,273, 1,376 |

On plain mounts `farm` (16 nodes, 3,000 operations a second, twice each) makes 0.41 disk writes for an operation where it made 0.33, and 4.0 messages where it sent 3.9.
Its p99 rose from 34 and 41 ms to 129 and 135, on four cores of an overloaded machine. Nothing changes with `--rejoin`.

That is dear, so the old way stays behind `--buffered`. Most tests use it, since a node that buffers has more to get wrong. With `ALLMEND_BUFFERED=false` they do not, and `posix` and `coherence` passed that way.
The test of the default is `an_fsync_through_a_later_descriptor_covers_the_changes_of_a_node_that_has_died`.

## What is left

With `--buffered` the bug is as it was. `an_fsync_of_a_directory_covers_the_buffered_names_of_a_node_that_has_died` is expected to fail.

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
