# An early fence failed jobs that a plain mount would have kept

Found by a review.

## How it showed

With `--rejoin`, a pause of 0.35 s or a cut of 0.4 s fenced a node. Every job there with a lock, a writable mapping or a change under way failed. A plain mount outlasts 3 s and 2 s.

## Cause

[Early fences](../decisions/early-fences.md) assume that a fence is cheap. It is so only for a node whose jobs have nothing to lose.

## Fix

A node asks for the early fence only while no job holds a lock or a page that it can dirty, and jobs do not keep making changes (`succession/patience.rs`). The heartbeat already states the patience, so older peers heed this.
It also asks for the whole time while it hands over or leaves, and so does the trustee of a very large estate: half a million locks had stopped their threads for long enough to get them fenced.

To keep a fenced node's locks for its successor was not built. It would save neither stores nor writes.

## Cost

A busy node that is paused holds up its files for 3 s again, and one without power for 1.5 s, where both took 0.5 s. A kill is noticed as soon as before, but the lease is 250 ms longer.
The first lock or fault after a quiet second waits for one write to the disk.

## What is left

A lone change, or one in the first tenth of a second of a run, can still meet an early fence. Since it has a [receipt](../decisions/receipts.md), that costs it nothing.

## Since then

[Retained locks](../decisions/retained-locks.md) and [receipts](../decisions/receipts.md) have ended the trade for locks and changes, so [busy nodes are fenced early again](../decisions/early-fences.md#busy-nodes).
The patience stays for writable mappings, for a raised `--confirm-within`, and on volumes without `retained-locks`.

## Test

`one_whose_jobs_have_something_to_lose_outlasts_a_short_pause`.
