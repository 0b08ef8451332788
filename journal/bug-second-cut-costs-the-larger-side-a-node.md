# A cut that widens during a survey can cost the larger side

**Open.**

## How it showed

`docs/recovery.md` listed it as a limit. The test cuts one link of seven nodes, and two seconds later splits them three to four. The three go on.

## Cause

A survey asks each link once, so its verdict is on the network as it was. It evicts one end of the first cut, which leaves the sides even.

## What was tried

Nothing yet. Asking again before a verdict would narrow the window. A cut that begins just after a verdict costs the same, and no survey can foresee that.

## Test

`a_cut_that_widens_during_a_survey_costs_the_largest_side_nobody`, in `crates/cluster/tests/simulated/partitions.rs`, is expected to fail.
