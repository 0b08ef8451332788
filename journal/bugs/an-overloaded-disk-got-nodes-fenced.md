# An overloaded disk got healthy nodes fenced

**The fences are fixed, and the collapse of the rate is open.** Found by a benchmark.

## How it showed

[1,024 cold nodes](../decisions/many-machines.md#1024-nodes) asked more of the disk than it could do. Four were fenced while they logged in again. A fifth was fenced after a silence of 56 ms.

## Cause

The watch clock allows for a disk that is equally slow for all. An overloaded one is not, and a login takes many of its round trips.

The fifth fits the rule against [lagging](slow-node-keeps-its-locks.md), which fences a node just as one of its heartbeats is seen. With that run's settings, heartbeats of 500 ms beside the guardian's 360 were enough. That is inferred, since no log was kept.

## Fix

While half of a guardian's own last eight heartbeats take over 125 ms, it counts no lag. And it gives a node that answers 20 s, as under [strain](../decisions/one-verdict.md).

## Test

`an_overloaded_disk_that_serves_one_node_worse_than_the_rest_gets_nobody_fenced`, in `cluster/tests/simulated/slowness.rs`. The run on 64 machines was not repeated.

## Cost

While the disk is that slow, a node that lags keeps its mount, and gives up its locks at its own pace.
