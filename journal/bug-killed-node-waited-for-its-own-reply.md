# A node that was killed along with its watchdog never ended

## How it showed

Both were killed, as the end of a container would do it, while the node was following a moved directory. The node stayed for good, and calls on its mount hung.

## Cause

One of its threads waited for the reply to a call of the node's own, which no signal ends. That thread also kept `/dev/fuse` open, so the connection did not end either.
An ordinary user's node has no watchdog at all unless `fusectl` is mounted.

## Fix

The calls that can wait for long (a walk, a `stat`, a read and the `syncfs`) are made by a thread that has closed its copy of the device (`kernel/apart.rs`).
The lookups that lead to an inode are not, but each is answered in the turn in which it is read.

**Still open for a notification** that waits for a locked page. Its thread cannot do without the device.
A clone of the device (`FUSE_DEV_IOC_CLONE`) would not do: `fuse_dev_release` fails only the requests that have been read, and ends the connection only with the last clone.
The page's reader would ask again, or the drop would write a dirty page, and nobody would read that request. Only a process that survives can end the connection.

## Test

`a_node_that_is_killed_in_its_own_walk_along_with_its_watchdog_really_exits`, in `crates/cli/tests/moving.rs`.
`a_node_that_is_killed_in_a_notification_along_with_its_watchdog_really_exits`, in `crates/cli/tests/stale_pages.rs`, is expected to fail.

## Cost

A second thread for each such call.
