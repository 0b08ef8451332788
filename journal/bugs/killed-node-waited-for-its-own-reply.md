# A node that was killed along with its watchdog never ended

## How it showed

Both were killed, as the end of a container would do it, while the node was following a moved directory. The node stayed for good, and calls on its mount hung.

## Cause

One of its threads waited for the reply to a call of the node's own, which no signal ends. That thread also kept `/dev/fuse` open, so the connection did not end either.
An ordinary user's node has no watchdog at all unless `fusectl` is mounted.

## Fix

The calls that can wait for long (a walk, a `stat`, a read and the `syncfs`) are made by a thread that has closed its copy of the device (`mount/src/apart.rs`).
The lookups that lead to an inode are not, but each is answered in the turn in which it is read.

A notification that waits for a locked page cannot do without the device. It is sent in the same way, through a clone (`FUSE_DEV_IOC_CLONE`). The kill then closes the device itself,
which fails the requests that have been read, and so unlocks their pages. A node that was killed in that scene, beside a `sendfile`, then ended in 20 of 20 tries.

**Still open if the notification needs a request that nobody has read:** another reader asks again and gets the page first, or there are further dirty pages to write.
On Linux 7.3 only the first remains, since a kill ends a drop's wait for dirty pages there (`fuse_launder_folio_killable`): a node that was killed in that wait ended.
`fuse_dev_release` ends the connection only with the last clone, so only a process that survives can do that.

## Doing without notifications was tried

A toy server on 7.3 answered no `READ`, with 16 readers on one page. It was killed while one of these waited for that page, six times each:

| What waited | It ended |
|---|--:|
| A notification that drops the page, through a clone | 6 |
| An `mmap` that drops it, in a process without the device | 6 |
| A notification that raises the size, through a clone | **0** |
| A `stat` whose reply raises the size, in such a process | 6 |

So the route that was proposed, a drop by `mmap`, mends nothing on this kernel: what hangs is the raise. A `stat` would do, but after it the kernel clears all past the new end (`truncate_pagecache`).
Every growth that another node announces would then make a [truncator](a-sleeping-truncator-erased-a-store.md), and those can erase stores and fail reads. That is too much for a hang which loses nothing, and was not built.

## Test

`a_node_that_is_killed_in_its_own_walk_along_with_its_watchdog_really_exits`, in `tests/coherence/moving.rs`.
`a_node_that_is_killed_along_with_its_watchdog_exits_though_a_notification_waits_for_a_read_ahead`, in `tests/coherence/stale_pages.rs`.
There, `a_node_that_is_killed_in_a_notification_along_with_its_watchdog_really_exits` has 16 readers, and is expected to fail, as it does more often than not.

## Cost

A second thread for each such call, and for each notification that can block.
