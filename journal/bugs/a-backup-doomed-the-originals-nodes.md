# Mounting a snapshot of the disk doomed the original's nodes

Found by a tester (a model), who followed the manual's backup.

## How it showed

A snapshot of the LUN was mounted beside the original, or checked. Later the original's disk stalled for 2 s. All three of its nodes were killed by their own watchdogs, and a job with them, in four runs of four.

## Cause

The copy's first mount recovers the copies of all nodes. Their heartbeats name the real watchdogs, which were thus told of a fence, and believed it for good. A watchdog kills a fenced node that is stopped, or that has no lease 10 s later.
It also stopped vouching for its node. Without `--rejoin` it could fail a paused node's requests.

## Fix

A notice holds only until the lease has been renewed twice (`mount/src/watchdog/loss.rs`). The first renewal may be for a heartbeat from before a real fence, and the second cannot.

A notice that names the fenced heartbeat would be exact. But the tools of 0.2.0 send none such, and its watchdogs would not understand one.

**What is left:** an original that is stopped, or without its disk for 10 s, just while the copy is being recovered. It is then replaced as after a crash. This has no test.

## Test

`the_fence_of_a_nodes_copy_in_a_snapshot_of_the_disk_does_not_cost_it_its_life`.

## Cost

One counter.
