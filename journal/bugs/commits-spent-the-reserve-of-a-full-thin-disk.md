# Overwrites or a large `rm` hung a node for good on a full thin disk

## How it showed

Found by an independent tester of the core. One job filled the storage. Others only overwrote small files, and within a second every `fsync` on their node hung, for good. So did `rm -rf` of 30,000 files, which is the cure for a full disk.
It took 8 MB of commits a second with a journal of 256 MiB, and 256 KB with one of 8 MiB.

## Cause

On a full disk each commit is paid for from [the reserve](a-full-thin-disk-stopped-every-node.md), and only a checkpoint gives that back, by moving the tail over old commits.
But [the rule that a transaction waits for cover](a-burst-outruns-the-reserve.md) was switched off once the disk was full, and the next checkpoint came only after a second.
By then the reserve was spent. A checkpoint begins by waiting for the last commit, which was waiting for room.

## Fix

The rule holds on a full disk too. There the reserve reaches only as far as it is mapped, and a transaction for which that is too little waits for a checkpoint (`outgrows_reserve`, in `journal/src/reserve.rs`).

That was enough for one node, and three still hung, for two more reasons:

- A write takes room that any node has just made, so a node's own reserve does not say how much it has taken. Now it also checkpoints once its commits have taken half of its least reserve. Together the nodes then leave half of their room untied.
- A reserve that was used to its end was unmapped up to the middle of a page, and the next command began there. A disk frees no part of a page, so each such checkpoint leaked one until the next lap. Commands now begin with a page.

## Test

`overwrites_go_on_though_their_commits_are_many_times_the_reserve` and `so_they_do_on_several_nodes_at_once`, in `fs/tests/fs/thin_and_full.rs`.

## Cost

More checkpoints while the disk is full. A node whose reserve others have taken makes one for each transaction.
