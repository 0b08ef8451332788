# The first write of many segments after a takeover was torn

Found by a tester (a model). Another node read parts of two `pwritev`s, made through a descriptor from before an upgrade.

## Cause

A later piece of such a call can look like the first. A successor had to take each descriptor to be in the middle of a call, and so did not write its next one as a whole.

## Fix

The descriptor's record says whether it is between two calls. One from an older release is still taken not to be.

## Test

`the_first_write_of_many_segments_after_a_takeover_is_whole`, in `tests/rejoining/transfers.rs`.
