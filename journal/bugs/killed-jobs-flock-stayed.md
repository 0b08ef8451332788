# A killed job's `flock` stayed for as long as its call ran on

## How it showed

By reading. A job is killed in a call that waits, for a paused node for instance. It is reaped, and its successor's `flock` is refused.

## Cause

The lock ended when the handle was dropped, and the abandoned call still had the handle.

## Fix

The `RELEASE` ends the locks itself.

## Test

`a_killed_jobs_flock_ends_though_its_call_runs_on`, in `tests/recovery/killing.rs`.
