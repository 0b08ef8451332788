# An open FIFO or directory that another node has removed shows old attributes

**Open.**

## How it showed

One node has a FIFO open. Another sets its time and removes it. Once it has been freed, `fstat` on the first gives the time from before.

## Cause

The kernel sends no request when a program opens a FIFO or enters a directory, so nothing keeps the inode. The node then answers with what it last knew, and no links (`Adapter::last_known`).

## What was tried

Keeping every such inode, which [made `unlink` say `ENOSPC`](bug-a-path-descriptor-loses-a-file-removed-elsewhere.md). To say `ESTALE` would fail programs that only ask whether their pipe is one.

Not tried: to send the last attributes to the nodes that have looked the file up.

## Test

`an_open_fifo_shows_the_time_that_another_node_set_before_it_removed_it`, in `crates/cli/tests/removing.rs`, is expected to fail.
