# A change of a job's own name says EIO at a takeover on a full volume

Found by a tester (a model). Four removals, links and creations in a shared directory failed, in 2 of 3 runs with kills. None did in 3 runs with room. Another run had one `symlink` fail in a private directory.
In the same load, 1% to 10% of the jobs that met a kill were barred. That was before [refusals were mended](a-refusal-barred-its-job.md).

## Cause

Not established. One guess is the `Stale` with which `fs/src/names/owner/sent.rs` can end its check of an update.

## Fix

That check has gone, with all inference: the successor looks up a [receipt](../decisions/receipts.md). The tester's load was not run again, so the guess is unconfirmed.

## Test

`a_removal_on_a_full_volume_is_made_once` in `crates/fs/tests/fs/owners/resumed.rs`.
