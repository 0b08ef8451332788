# One node with a wrong MTU got every healthy node fenced

## How it showed

One node's large packets were dropped. Each healthy node that read one of its files was evicted in turn, and the faulty node stayed.

## Cause

A survey's probes were small. So it found only the one link on which something large was stuck, and one cut costs either of its ends.

## Fix

A survey's challenge is padded beyond a jumbo frame, and is answered by an *echo* that is padded too. Padding the challenge alone is not enough: the word of either end counts,
and a small acknowledgement gets through in the direction that is broken. Now all the faulty node's links count as cut, and it goes alone.

## Test

`cluster/tests/simulated/partitions.rs`: `a_node_whose_large_packets_are_lost_goes_alone_whichever_way_they_are_lost`. Lost large packets are also a fault of the simulated storms.

## Cost

A survey sends 18 KiB to each peer, which is 1.1 MiB for each of 64 nodes. Both items are probes with a body, which an older release acknowledges and does not echo. In a mixed farm only the
older end vouches for such a link, so a newer node may step back until the survey ends.
