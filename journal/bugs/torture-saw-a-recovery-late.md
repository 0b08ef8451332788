# `torture` saw a recovery 31 s after it had ended

**Open.**

## How it showed

The run of 18 minutes on `f882452` failed by one recovery of 51.7 s. The node had been cut off from the disk. Its recoverer logged the end of the recovery after 18.5 s, as in the run's four other such cuts.

## Cause

Not known. `torture` learns of a recovery by running `allmend status` ten times a second, so one of those runs, or its start, must have taken half a minute. The load went on meanwhile.
With `--races`, threads of `torture` map files for a moment. Its `fork` may have waited for one that was stuck on the cut-off node. That is a guess.

## What was tried

`allmend status` was run 1,627 times against such a disk with one node, and never took 0.4 s. The check is unchanged.

## Test

None. It has been seen once, and has not been reproduced.
