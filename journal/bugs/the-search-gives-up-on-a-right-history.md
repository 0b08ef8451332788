# The simulator's search for an order gives up on a history that seems right

**Rarer, but open.** It is a limit of the checker, and such a seed counts as failed.

## How it showed
Seed 80017410, on `548bb41`, ends with "the search found no order in time", after 160 s and 10 GB.

## Cause
Two callers on one node write side by side through a file of 1.2 MB, and in many places their writes overlap in time and in range. Either order is right for each such pair.
A read 0.6 s later shows which it was for three early pairs. Depth first, the search tries the orders of all later pairs before it doubts those, and its detours mend at most two choices for one read.

## Fix
The search now knows what each later read needs, and makes no choice that covers it for good (`model/needs.rs`, `model/foresight.rs`). It also tries each append where its bytes were read.
Both only leave orders out, so no history passes that did not have an order. A search that gives up now always says so; some had been reported as refuted.

With `--syscalls --kills all`, 15 of 5,000 seeds were undecided before, and 3 after. Those have a dozen killed appends in a row and no look at the size between them.

## Test
`a_late_read_may_show_either_write_of_each_of_many_pairs_but_no_third`, in `tools/sim/src/model/tests.rs`. None for what is left: seeds take another course with each change to the code.
