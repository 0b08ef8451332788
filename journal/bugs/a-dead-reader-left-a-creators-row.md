# A dead reader left a creator's row in the lock table

**Fixed.** Found by the simulator.

## How it showed

About one seed in a thousand of `random_faults_cause_no_conflict_stale_value_hang_or_leak` ended with a row that nobody held. That cost only memory.

## Cause

A creator that has let go of its keys is listed unasked beside their first reader, and so never sends a release. Its row went with the last reader's release, but a reader that dies sends none.

## Fix

When a sweep of the dead leaves a creator alone, the first keeper audits that row.

Each keeper cannot simply drop it, as it does the dead. If the first had yet to sweep, it would grant the key without listing the creator again, and the copies would lack a reader.

## Test

`a_dead_reader_leaves_no_row_of_a_creator_that_had_let_go`, in `locks/tests/simulated/silent_holders.rs`.
