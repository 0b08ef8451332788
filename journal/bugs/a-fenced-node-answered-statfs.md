# A fenced node answered `statfs`

## How it showed

The scene `held-writes` of the promises' check found a file "that no crash leaves". Two unconfirmed changes of a paused node were gone, and another node's later write was there.
That looked like a lost update, and was none: a crash may leave just that. The checker had asked the first node with `statfs`, after the second one's write, whether it still lived, and it had said yes.

## Cause

`statfs` takes no lock, so nothing made it wait for the lease. A node that wakes fenced finds that its peers do not answer, and goes by their last totals. It learns of its fence from the disk.

A first reproducer showed nothing in 4 tries, since the disk's news won the race. With the disk stopped as the node woke, it showed 4 times in 4, on `2f6aee4f` too.
It matters because `statfs` is how `allmend mount`, the benchmark and many health checks ask whether a mount lives.

## Fix

The reply waits for the lease. So `df` now waits while the disk is away, as `stat` does.

## Test

`a_node_that_wakes_fenced_and_without_its_disk_answers_no_statfs`, in `tests/recovery/pauses.rs`.
