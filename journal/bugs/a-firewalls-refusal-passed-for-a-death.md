# A firewall's refusal passed for a death

**Fixed.** Found by a tester (a model).

## How it showed

A firewall rejected the connections of a node's peers. That node was then paused for half a second, and was fenced. It is promised 3 s.

## Cause

A port that refuses is taken for a process that has ended, and that is fenced as soon as its lease is out.

## Fix

A guardian that has seen three heartbeats since the refusals began takes the port for merely silent (`Watch::port`). Fewer prove nothing, since a dead node's last two can be seen late.

## Test

`a_short_pause_behind_a_firewall_that_rejects_costs_no_mount`, in `cluster/tests/simulated/surveys.rs`.

## Cost

A node that is killed behind such a firewall is fenced after 3 s. One that is paused within 0.3 s of the first refusal still looks just like one that was killed.
