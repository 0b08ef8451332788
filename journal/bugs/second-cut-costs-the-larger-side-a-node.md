# A cut that widened during a survey cost the larger side

## How it showed

One link of seven nodes was cut, and two seconds later they were split three to four. The three went on.

## Cause

A survey asked each link once, so its verdict was on the network as it had been. It evicted one end of the first cut, which left the sides even.

## Fix

A node goes on probing the links that have answered. One that falls silent loses its answer and is challenged once more, with as much time as the first challenge had (`cluster/src/partition.rs`).
A cut that begins in the last half second before a verdict is two cuts, one after the other, and no survey can foresee the second.

## Test

`a_cut_that_widens_during_a_survey_costs_the_largest_side_nobody`, in `crates/cluster/tests/simulated/partitions.rs`.

## Cost

Up to twelve small probes on each link in a survey that finds a cut. Its verdict comes up to 3 s later if a link falls silent meanwhile, as when a node dies.
