# An open FIFO or directory that another node has removed shows old attributes

## How it showed

One node had a FIFO open. Another set its time and removed it. Once it had been freed, `fstat` on the first gave the time from before. Through an `O_PATH` descriptor of a regular file it said `ESTALE`.

## Cause

The kernel sends no request when a program opens a FIFO or a path, or enters a directory, so nothing keeps the inode. The node answered with what it last knew, and no links (`Adapter::last_known`).

## Fix

Whoever frees a file remembers its last attributes. A node that is asked for those of a freed file asks all the others, once, and then remembers them too (`fs/src/space/freed.rs`).

If the first `fstat` comes after that node has gone, or has freed 16,384 more directories, or as many other files, or if it is silent for 5 s, the answer is `ESTALE`, as on NFS.
`last_known` is gone. A path that starts in such a directory says `ENOENT`, and no longer `EACCES` by an old mode. A silence is not remembered, so a later `fstat` asks again.

## What was tried

Keeping every such inode [made `unlink` say `ENOSPC`](a-path-descriptor-loses-a-file-removed-elsewhere.md). The old answer was at first kept, because `ESTALE` fails programs that only ask whether their pipe is one.
But a program can notice an error, and cannot notice an old time. For the sake of those programs `freed.rs` stays: without it every such `fstat` would fail, and so would `ls` and `cd ..` in a removed directory.

## Test

In `tests/coherence/removing.rs`, `a_file_that_was_freed_under_a_descriptor_shows_what_another_node_made_of_it_before_it_removed_it` and `a_freed_file_that_no_node_remembers_shows_no_old_attributes`.

## Cost

A new question in version 7 of the protocol, and up to some 8 MB on each node. The first look at a freed file asks every node, and waits up to 5 s for a silent one if no other knows.
