# A disk that stalled for 2.2 s in every 4 prevented all recovery

## How it showed

A killed node was never recovered, though the disk worked for 45% of the time and all else went on.

## Cause

After each outage the watch clock was held for as long again, to let the others reconnect. The next outage came first.

## Fix

Holding the clock draws on an allowance of 6 s, which the clock earns back as it runs. So it runs for at least half of the disk's working time, less 6 s, whatever the pattern of outages.

To halve the grace after any second outage was tried first. That fences a node that is slow to reconnect when an array merely restarts twice.

## Test

`cluster/tests/simulated/slowness.rs`: `a_dead_node_is_recovered_within_thirty_seconds_of_a_stuttering_disks_work`, and `a_second_outage_leaves_a_node_as_long_to_reconnect_as_the_first`.

## Cost

In a long run of outages, a node that is slow to reconnect has up to 3 s less to do so.
