# After a short cut from the disk, one file stopped for 30 s on all nodes

**Open.** Nothing is lost, and the answers are right.

## How it showed

Found by an independent tester, twice in the 14 rounds of [a check of the promises](promise-check-19096e4.md). A node was cut off from the disk for under 2 s, with a `sendfile` or `splice` under way.
Another node saved over that file with `O_TRUNC`, and a third appended to it. The first logged that the file's lock "has waited 3.0s for this node itself", and every call on the file ended 30 s later. `e2fdc14` does it too.

## Cause

Not established. The time matches `OUTLAST_MAX`, in `fuse/src/cache/truncators.rs`. Presumably the node waits for a thread that is truncating its pages, while the read whose page that thread needs waits for the lock.

## What was tried

Nothing yet.

## Test

There is none in CI. `tests/promises/check.py DIR --nodes 4 --jobs saves --faults disk-cut --calm 0.3` aims at it, and showed it in one cut of 314.
