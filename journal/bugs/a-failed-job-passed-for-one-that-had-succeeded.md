# A failed job passed for one that had ended with 0

Found by a tester (a model), with `torture --rejoin` on 12 nodes: two of 1,318 jobs failed though no fault had met them.

## Cause

A barred job had exited with 1. The node asked for its status before the agent had waited for it, and `PIDFD_GET_INFO` has none until then. So its loss passed to the agent, whose next job failed.

## Fix

The status of a zombie is read from `/proc`.

## Test

`a_failed_job_passes_nothing_on_though_its_agent_is_slow_to_wait_for_it`, in `tests/rejoining/losses.rs`.
