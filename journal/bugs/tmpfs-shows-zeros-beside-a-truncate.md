# tmpfs shows zeros beside a truncate

A developer (a model) saw `changes_to_deep_paths_behind_the_clients_backs_are_caught` fail twice in about 30 runs on two busy cores. One report was kept: "Grown(10) has zeros in piece 10", by a read that had taken 19 ms.

## Cause

That test rehearses `torture` on tmpfs. `shmem_file_read_iter` takes no lock between its look at the size and its copy, and a truncate clears the rest of its page in place. So a reader that is held up there gets zeros that the file never had. The checker was right, and [Allmend prevents that](../decisions/cached-reads.md#each-read-asks).

## Fix

In the rehearsals, the reads and the truncates of those files take turns, inside the times that are recorded. No call is left out of the history, and no assertion has changed. A real run takes no such turn.

## Test

The three rehearsals in `tools/torture/src/load/tests.rs`, which showed it only by chance.
