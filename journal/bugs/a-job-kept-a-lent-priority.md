# A job could keep the priority that it was lent

## How it showed

Found by reading, in no release. Any user's thread that had been [lent the nice value -20](a-starved-job-holds-up-a-file.md) could keep that, or -19, for good.

## Cause

The node took back only a value of exactly -20, and anybody may go from there to -19. A thread that starts a program takes the number of its process, so the node did not find it again.
And the flag that keeps children from inheriting the value was set a moment after it.

## Fix

Any value below the thread's former one is taken back, from the thread and from the first thread of its process. The flag is set first.

## Test

`a_thread_keeps_nothing_of_a_loan_by_giving_up_a_part_or_by_taking_another_number`, in `crates/mount/src/callers/priority.rs`.

## Cost

A higher priority that root gives to either thread in those 50 ms is undone. A thread that starts a program just then keeps the ordinary policy in place of `SCHED_IDLE`.
