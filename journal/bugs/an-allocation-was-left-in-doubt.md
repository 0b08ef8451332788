# An allocation said EIO at a takeover, though nobody else had touched its file

Found by a tester (a model). A `fallocate` of 10 GiB that met a kill failed 48 times of 48, and small ones on a full volume 40 times of 48.

## Cause

A [deed](a-change-under-way-failed-its-job.md) has room for 16 states of a file, and a call of more steps became unknown. Also, every error of a repeated call was turned into `EIO`.

## Fix

[Receipts](../decisions/receipts.md) have since replaced this, and its commits: the steps that only reserve are simply made again.

A deed keeps the latest 16 states. An allocation commits after every 8 steps, so a crash leaves one of those.
A call that only reserves space keeps its `ENOSPC` or `EDQUOT`, since those may always leave a part done. A repeated punch or zeroing that fails still says `EIO`, since bytes may have changed.

## Cost

With `--rejoin`, one more commit for every 8 steps of an allocation. It was not measured.

## Tests

The two of allocations in `tests/rejoining/begun.rs`.
