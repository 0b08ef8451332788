# Pages stay behind a busy one while their node is silent

**Open.**

## How it showed

A node is paused while a read-ahead has a page of a file locked. The watchdog drops the pages before that one, and those after it stay.
Once the node is fenced they can be stale, until it wakes or is killed. A dirty page does the same, also on a node that runs but has lost its disk.
On either kind of node `sendfile` stops at the size that the kernel has. And no page is dropped after `umount -f`, or if the watchdog is killed with its node, or could not start.

## Cause

`invalidate_inode_pages2_range` goes through a file in order, and waits for each page's lock and write-back. Only the node can end those waits.
A connection that has been ended takes no notifications.

## What was tried

A sweeper that is blocked gets a successor, which saves the other files. To go on within the file would take one blocked process for each busy page, since
the watchdog cannot tell which they are. To fail the requests, or raise the size, would harm programs on a node that comes back.

## Test

`a_paused_node_loses_the_pages_that_lie_behind_an_unanswered_read`, in `crates/cli/tests/stale_pages.rs`, is expected to fail.
So is `tests/known-bugs/bytes/old_end_while_leaving.py`. A node that leaves gives up its locks about half a second before its watchdog raises the sizes, and `sendfile` finds the old end in between.
