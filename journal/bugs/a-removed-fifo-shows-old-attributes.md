# An open FIFO or directory that another node has removed shows old attributes

**Fixed for as long as the node that has freed it remembers. The rest is open.**

## How it showed

One node had a FIFO open. Another set its time and removed it. Once it had been freed, `fstat` on the first gave the time from before. Through an `O_PATH` descriptor of a regular file it said `ESTALE`.

## Cause

The kernel sends no request when a program opens a FIFO or a path, or enters a directory, so nothing keeps the inode. The node answered with what it last knew, and no links (`Adapter::last_known`).

## Fix

Whoever frees a file remembers its last attributes. A node that is asked for those of a freed file asks all the others, once, and then remembers them too (`fs/src/space/freed.rs`).

## What was tried

The old answer is still given if the first `fstat` comes after that node has gone, or has freed 16,384 more directories, or as many other files, or if it is silent for 5 s.
Keeping every such inode [made `unlink` say `ENOSPC`](a-path-descriptor-loses-a-file-removed-elsewhere.md). To say `ESTALE` would fail programs that only ask whether their pipe is one.

## Test

In `tests/coherence/removing.rs`, `a_file_that_was_freed_under_a_descriptor_shows_what_another_node_made_of_it_before_it_removed_it` passes, and
`an_open_fifo_shows_the_time_that_a_node_set_before_it_removed_it_and_died` is expected to fail.

## Cost

A new question in version 7 of the protocol, and up to some 8 MB on each node. The first look at a freed file asks every node, and waits up to 5 s for a silent one if no other knows.
