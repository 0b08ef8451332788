# A node's own long work cost it its place

Found by a reviewer and a tester (models).

## How it showed

One `chmod` of a file with 250,000 names, one byte written to a file of which a node had cached much, or a `trash list` got a healthy node fenced.

## Cause

The heartbeat shares a thread with loops whose length users choose. [Pacing](../decisions/long-turns.md) mends the loops that are known. A watchdog's word gave any other 3 s.

## Fix

After 1 s of silence the guardian asks the node's watchdog, twice a second, how much processor time that thread has had (`detection/vouching.rs`). While it gets a tenth of a processor, the node has the cap of 20 s.

On real processes, with a signal handler that held the thread of a node whose job had a lock:

| The thread | Outcome |
|---|---|
| computes for 12 s | It is not fenced. |
| sleeps for 12 s | It is fenced after 2.9 s, as before. |
| computes for 26 s | It is fenced after 20.0 s. |

**A wrong guess:** that the word could end when the node talks again. It answers its peers some milliseconds before it has logged in anew, and was fenced in between, as one that answers and has not beaten for 6 s. The word now holds for 3 s.

A heartbeat from another thread was not built. It would renew the lease of a thread that has seen no view, or need a second session.

## Cost

An endless loop holds up its node's files for 20 s, not 3.

## What is left

Only a guardian of this release asks, and only such a watchdog answers. Work of over 20 s, or a long wait in the kernel, still gets a node fenced. Without `retained-locks`, an idle node that rejoins is fenced early before it is asked.
The tests' guard on a turn is still 500 ms. With 250 ms, 92 tests with mounts passed once on busy cores. The other 1,100 were not tried.

## Tests

`long_work_costs_no_node_its_place_but_a_deadlock_or_an_endless_loop_does`, and `a_watchdog_tells_how_much_processor_time_its_node_has_had`.
