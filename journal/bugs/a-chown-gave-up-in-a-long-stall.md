# A `chown` gave up telling another node while the disk stalled

**Fixed.**

## How it showed

In the [18 minutes on 64 nodes](../checks/torture-up-to-4eb8f01.md#results), on `9698559`, the disk stopped for 60 s during a `chown`. When that had returned, the new owner was refused an `fchmod` through his descriptor on another node.

## Cause

A `chown` [tells the nodes that have the file open](new-owner-cannot-set-an-acl.md), and waited for them for at most 30 s. They need the file's lock, and so the disk. When it came back, the `chown` returned before they had caught up.

## Fix

The wait has no limit. It ends when each of those nodes has answered or has been fenced, or when the caller is killed.

## Test

`a_chown_outwaits_a_stall_of_the_disk_that_keeps_another_node_from_taking_in_the_new_owner`, in `crates/fs/tests/fs/silent_nodes.rs`.

## Cost

A `chown` can wait for as long as another node that has the file open waits for the disk.
