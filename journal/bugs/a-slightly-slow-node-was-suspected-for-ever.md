# A node that was a little slow was suspected and cleared for ever

**Fixed.** Found by a review.

## How it showed

One node's heartbeats took 0.25 to 0.5 s. It was suspected at nearly every one, and each time its lock tables moved away and back. Its calls crawled, since it had no lease for most of the time.

## Cause

A heartbeat that stood still for 250 ms brought a suspicion, though its node answered and had said that it was late. And a suspect states no longer lease, so that a node which lags cannot hold up the others.

## Fix

A node that answers, and states that its heartbeats are late, is suspected only after 0.6 s, or when it has lagged for 3 s (`is_only_slow` in `detection/watch.rs`). Its lease then grows as on any slow disk.

The first version left it trusted throughout. A split then took 18 s to end, since that node was the guardian and did the recovery at its own pace. So the rule does not hold during a survey, nor for a node that has a ward.

## Test

`a_node_that_is_a_little_slow_and_answers_its_peers_is_left_in_peace`, in `cluster/tests/simulated/slowness.rs`.

## Cost

If such a node dies, its lease of up to 2 s is waited out.
