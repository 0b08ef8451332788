# In overload, patience depended on who judged

Found by testers (models), on real processes.

## How it showed

- Six of twelve nodes stood still for 10 s at a time, and kept their mounts. When the disk stuttered too, all six were fenced.
- A joiner, a second recoverer or a full table's newcomer fenced after 3 s a starved node that its guardian bore.
- Four nodes that had stalled once, and then lost the disk, held up a read for 70 s. One that was cut off among the starved did so for 57 s.
- Late answers in an overloaded farm passed for a split, and hundreds were evicted.

## Cause

Each member kept its own memory of *unrest*, took its own lateness off the others', and counted the limit on a clock that crawls in overload. Other judges had no such memory, and surveys no limit.

## Fix

[One verdict](../decisions/one-verdict.md) for all judges, from what the heartbeats state, with a cap of 20 s in real time.

The runs on many machines were not repeated.

## Tests

`cluster/tests/simulated/sweep.rs`, `one_wave_of_early_fences_starts_no_second`, and `tools/models/check-verdict`.
