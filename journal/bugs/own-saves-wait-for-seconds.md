# A save in a node's own directory waited for seconds

## How it showed

In the [check of `d7d919c`](../checks/promise-check-d7d919c.md), five of 54,045 calls in a node's own directory took from 2.6 to 3.7 s while another node was paused, leaving, cut off or dead (F9).
Each created, wrote and closed a small file, and succeeded. The machine's load average was 200 to 550.

## Cause

The node's thread got no processor. It serves all the machine's jobs, but had only the share of one, unless the systemd unit had started it.

It showed again at a load of about 200, with every wait of the node timed. Of a save's 2.58 s, that thread ran for 0.13 s and stood in the run queue for 2.44 s (`/proc/PID/schedstat`).
No request, lock, commit or disk command took even 0.25 s: the save is a dozen requests, and each waited its turn. Saves with no fault near were slow in the same way. The other node's trouble and the journal's reserve, which we had suspected, had no part in it.

## Fix

A node takes the unit's priority, nice -10, by itself, unless it was started with another than 0. So does the stand-in disk, on which the nodes' heartbeats wait.
Of about 6,000 such calls at a load of over 200, 21 had taken over 0.8 s, and then none. That is one run each, the first with the timers built in.

Only root may do that. An ordinary user's node is as slow as its share of the processors makes it, and so is one whose control group is throttled.

## Test

`a_node_and_the_disk_run_ahead_of_ordinary_programs`, in `tests/commands/mounting.rs`.

## Cost

On full processors, jobs give way to the node. Figures that were measured before are of nodes at ordinary priority.
