# A request that had to wait was refused, and asked again at once

Found by the locks' campaign in the simulator, when a change in `cluster` had shifted its traces.

## How it showed

One node sent five million requests for one lock to its own keeper, and no time passed. A real node would spin like that until a silent node was dealt with.

## Cause

While a holder says that its lock is sticky, the keeper refused every waiter, since one that insists ends the stickiness. But a waiter that is stalled by a silent node has no turn, and so ends nothing.
Its caller takes no refusal, so its node asked again.

## Fix

Such a waiter stays in the queue (`locks/src/keeper/arbiter.rs`).

## Test

`campaign::random_faults_cause_no_conflict_stale_value_or_hang_among_nodes_that_rejoin` failed at seed 116 of 837dd7fa, and passes there with this fix alone. It has no test of its own, so a later trace may miss it.

## Cost

None.
