# After a short cut from the disk, one file stopped for 30 s on all nodes

Nothing was lost, and the answers were right.

## How it showed

Found by an independent tester, twice in the 14 rounds of [a check of the promises](../checks/promise-check-19096e4.md). A node was cut off from the disk for under 2 s, with a `sendfile` or `splice` under way.
Another node saved over that file with `O_TRUNC`, and a third appended to it. The first logged that the file's lock "has waited 3.0s for this node itself", and every call on the file ended 30 s later. `e2fdc14` does it too.

## Cause

The fill of a page found the file shorter, and had the node lower the kernel's size by a `stat` of its own. That thread then slept on the fill's page.
A recall waits for such a truncator, and lends the lock to the fill meanwhile. But the lease had run out, so the shared lock was void, and a void lock admits nobody until it has been given up.
The three waited for each other until `OUTLAST_MAX`, in `fuse/src/cache/truncators.rs`.

## Fix

The recall of a void lock overtakes a truncator that is asleep while its inode has a fill.

If the file gets new bytes in that page before the fill has the lock again, the fill still [waits 10 s for the truncator](fill-waits-for-a-truncate-that-waits-for-it.md). The lock is free to move meanwhile.

## Test

`a_lock_that_has_gone_void_is_given_up_though_a_truncator_sleeps_on_a_page`, in `tests/coherence/stale_pages.rs`. Without the fix the file stops for 30.0 s.
`tests/promises/check.py DIR --nodes 4 --jobs saves --faults disk-cut --calm 0.3` showed it in one cut of 314.
