# A short torture failed by chance, with nothing broken

## How it showed

On a very busy machine the test's run ended `UNOBSERVED: an open file outlives its last name`, 3 times of 3. Short runs with `--races` missed a script, and
runs whose only kill came just behind an outage could not judge the bystanders.

## Cause

A run's length went by the clock, but its rarer checks by the number of calls, of which a starved cluster makes a tenth. A worker checked a file that it held open only
once it held three, and dropped those three unchecked at the end. And the order of the faults took no heed of the 5 s of calm that the check of bystanders needs.

## Fix

After the faults, the load goes on until each rare check has had a turn, for up to 45 s. Workers check what they hold when it ends. If no death fell in calm, one more is added.
Nothing was taken away: the faults before that are the same, and a promise that is unobserved still fails the run.

## Test

In `tests/commands/torture.rs`: `a_run_goes_on_until_each_of_its_checks_has_had_a_turn`, and `the_fine_print_holds_and_no_race_is_lost_through_a_kill_a_cut_link_and_a_fence`.
