# A small punch said ENOSPC on a full disk

## How it showed

Random writes and punches on a thin disk that fills: `fallocate` with `FALLOC_FL_PUNCH_HOLE` failed with `ENOSPC`, though punching must need no space.

## Cause

A range that crossed one boundary between blocks, and covered no whole block, was zeroed as one piece. If one of the two blocks was a hole, the zeros had to fill it.

## Fix

Such a range has two edges, like any other, and an edge that holds only zeros is left alone.

## Test

`a_small_hole_can_be_punched_across_the_end_of_a_larger_one` in `crates/fs/tests/fs/thin_and_full.rs`.
