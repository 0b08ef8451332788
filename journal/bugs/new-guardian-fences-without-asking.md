# A new guardian fenced a node that would have answered

## How it showed

An array with two controllers dropped four nodes one after another, about two seconds apart. The first was fenced after 4 s, though it answered its peers and so had 19 s.

## Cause

Its guardian lost the disk too, and the next one took over. That one had been reading its heartbeat in sweeps, which ask nothing over the network. So it had seen 3 s of silence on the disk, had heard nothing on
an idle link, and fenced it in the same moment in which it sent its first probe.

## Fix

A ward counts as silent only when it has owed its guardian an answer for a third of `--fence-after` (`cluster/src/watch.rs`).

## Test

`cluster/tests/simulated/failovers.rs`: `nor_does_one_that_drops_the_nodes_one_after_another`.

## Cost

A paused or dark node whose guardian changes in the last second before its fence is fenced up to 1 s later.
