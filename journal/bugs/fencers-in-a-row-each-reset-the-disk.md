# Fencers that came milliseconds apart each reset the disk

**Fixed.** Found by the simulator.

## How it showed

32 nodes were killed at once, on a disk whose only proof of a fence is a reset. In one seed it was reset 13 times, where a few should do.

## Cause

A fencer waited for another's reset only if other fences had begun and were not recorded yet. On a fast disk each can end before the next begins, and so each fencer finds itself alone.

## Fix

The other suspects in the view count as fences to come (`prove_by_reset` in `recovery/fence.rs`).

## Test

`fences_that_each_need_a_reset_share_a_few`, in `cluster/tests/simulated/fencers.rs`.

## Cost

On such a disk, a fence can wait 0.2 s longer for each doubling of the suspects.
