# A thousand nodes took a minute to leave, and suspected each other

**Fixed in the simulator.** Found by a benchmark.

## How it showed

[On real processes](../decisions/many-machines.md#1024-nodes), 1,024 nodes took up to 63 s to unmount, with thousands of suspicions. In the simulator they took 24 s, with 3,091.

## Cause

The clerk left with the rest, and every petitioner had to connect to the next. Whoever had no answer after 250 ms raced a thousand others for the view.
And a node that had left was accused by all whose views were older, since its port refused connections.

The guess had been that a leaver closes its port too early. It closes it only once it is out of the view.

## Fix

| | Time | Views | Suspicions |
|---|--:|--:|--:|
| Before | 24.4 s | 137 | 3,091 |
| A refusal is not held against a node that is leaving, and nobody counts as suspected who has gone | 25.0 s | 445 | 14 |
| A leaver also petitions for up to 5 s, and the clerk stays for as long while views keep coming | 2.1 s | 50 | 0 |

That zero was one seed's luck: five of six others had one to three suspicions, for heartbeats that stood still in the rush. So a crowd that leaves now counts as unrest, like one that joins.
That left two seeds of eight. Their suspects had freed their slots, and were waiting for the view to say so. While any node is leaving, an accuser now reads the slot first.

## Test

`a_thousand_leave_at_once_and_none_is_suspected_for_it`, in `cluster/tests/simulated/crowds.rs`. The runs on real processes were not repeated, and the one that never ended is not explained.

## Cost

A node that is killed as it leaves is suspected after 250 ms, and not 5.
