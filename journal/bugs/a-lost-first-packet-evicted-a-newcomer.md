# A cut of milliseconds got a joining node evicted

**Fixed.** Found by the simulator.

## How it showed

The network was cut for 10 to 90 ms just as a node with `--rejoin` made its first connections. In 2 of 48 seeds, that cost a node its place.

## Cause

TCP repeats the first packet of a connection only after a second. Until then the peer beat on the disk and did not answer, and an early verdict comes sooner.

## Fix

After 50 ms without an answer, a node makes a second call beside the first, and replaces that one after 50, 100, 200 and 400 ms (`open`, in `cluster/src/peers/connection.rs`).
A shorter timeout for the first call would have kept slow links from connecting.

## Test

`a_cut_of_milliseconds_costs_a_joining_node_nothing`, in `cluster/tests/simulated/surveys.rs`. It passed on 1,000 seeds. This was not tried on real processes.

## Cost

A peer that cannot be reached takes two sockets instead of one, and gets six packets a second.
