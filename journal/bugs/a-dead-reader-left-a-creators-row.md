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

## A silent creator's row was dropped

`a_dead_creator_keeps_only_the_keys_that_it_had_not_handed_on` hung in 9 seeds of 255, and passed by the luck of its five. A writer's recall of the last reader was under way when the creator was suspected and the partition moved.
The reader's release reached the new keeper before the writer's request, so the creator's row was alone and was dropped. No row means that the creator holds the key exclusively, and the writer waited for its replay.
The row of a silent creator now stays. None of 1,005 seeds hangs.
