# Three dead keepers hold up locks that they never held

**Open.**

## How it showed

`docs/locks.md` listed it as a limit, against the promise that a death stalls only what the dead node held.

## Cause

With no copy of the partition left, nobody knows which of its locks the dead held, so it is rebuilt only after their replays.

## What was tried

Nothing yet. A lock that a survivor holds exclusively could move at once. For one that no survivor holds, the wait is needed.

## Test

`the_death_of_three_keepers_holds_up_no_lock_that_they_never_held`, in `crates/locks/tests/simulated/failures.rs`, is expected to fail.
