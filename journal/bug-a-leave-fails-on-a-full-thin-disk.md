# A leave ends with an error on a full thin disk

**Open.**

## How it showed

On `0840c75`, about one seed in 3,000 from 2000000 on ended with "an unmount failed: Err(Disk(NoSpace))": 2002175, 2007424, 2012633, 2013969, 2016272 and 2017973. The rest of such a seed is not judged.

## Cause

In the first, the node logs that buffered writes are lost because the storage is full, and then leaves its slot. So the error is probably the report of that loss.
Those writes were not confirmed, but a clean leave promises to keep them. The other seeds have not been read.

## What was tried

Nothing yet. If the report is right, the simulator must allow it, and only after such a loss.

## Test

`a_node_leaves_without_an_error_while_a_thin_disk_is_full`, in `crates/sim/tests/campaign.rs`, is expected to fail.
