# Quotas on directory trees

One runaway job could fill the volume and end the night for every other. A limit on a tree must be exact after a crash, must cost a
create or a write no message, and must hold nobody up when a node dies.

## Which tree a file is in

**Chosen: a label in every inode**, as XFS has for projects. A file is written through its id, and may have several names or none, so its
place in the tree is not known when it grows. A new inode takes the label that its directory hands down. That is part of the directory's
description, so a node that creates in a directory with an owner elsewhere knows it without a question, and an owner declines an update
that was made by an old description.

The top of a tree is charged to the tree *around* it, and has a second field for what it hands down. So one rule serves every rename: the
two directories must hand down the same label, or the answer is `EXDEV`. A hard link needs the file to have that label.

**Not chosen: recursive totals in each directory**, as CephFS has. Every write would have to reach every ancestor, which here means their locks.

## Counting

**Chosen: each slot has its own counters for each quota**, changed in the transaction that changes the inode. A tree's use is the sum over
the slots. Nothing ever moves from one slot's counters to another's, so a replay is all the recovery there is, and a sum cannot meet a figure
twice or miss it. The invariant is that the counters of a label add up to the inodes that have it. It does not mention names, so orphans,
prepared links and half-finished walks need no case of their own.

The counters are blocks of a nameless *quota file*, a page of 252 for each possible slot, laid out when a quota first needs them. So a
delete never needs space to be counted, and a volume without quotas has no such file and no feature flag.

**Not chosen: cells in the ledger, folded into one table now and then**, as GFS2 does with its change files. Cells are rationed, a
write-back cannot wait for one, and a reader would have to order itself against the folding.

## Allowances

A node may let its own count rise to a *ceiling*. To raise that, it first notes what it asks for, then polls every member for its use and
its ceiling, and takes only what still fits under the limit. Of two nodes that ask at once, at least one sees the other. So the ceilings never add up
to more than the limit. Near the limit a poll also has the others lower their ceilings to what they use, and free what has been deleted.
A call is refused only if the *use* leaves no room. If only other nodes' claims are in the way, it backs off and asks again.

A silent node is not waited for. It counts with the use that it last told, so the limit can be overshot by its allowance, and by no more, since every raise
was told to everybody.

**Not chosen: a coordinator that hands out allowances.** A raise would cost one message and not one for each member. But when the coordinator
dies, its successor knows the dead node's own use only from pages that are up to a checkpoint old, so the bound would rest on how fast a node can
write. Mending that takes replicas and epochs, which is a second lock manager.

**Not chosen: counting a silent node's allowance as spent.** Nothing would be overshot, but a job would be refused space that is there because
some other node died.

## A quota on a tree that is in use

`quota set` records the quota, tells every member, and then a walk relabels the tree from the top down. A directory is relabelled and *marked* before
it is listed, so whatever is made in it from then on has the new label. The mark is taken off when all its entries are done. After a crash any node goes on from the
marks. One walk runs at a time, and `quota remove` is the same walk the other way.

A rename could carry an entry past the walk, and would meet two labels in what is one tree. So a rename that finds either does that part of the walk itself and
tries again: it marks the directories between the top and its own, and finishes whatever it moves. Only if the labels still differ does it say `EXDEV`.

A file that already had names on both sides of the edge is charged to the new tree.

## Porting it

This was first built in `77fbcece`, which never passed its tests as a whole. The design above is that one, and its tests passed unchanged but for a flag's name. What differs:

- **Two flags.** `quotas` says that every member counts labels, and new volumes have it. Read-only flag 2 says that there may be a quota file. With one flag, every mount of every new volume
  would take the root's lock to look for that file, and so wait for whichever dead node had it.
- **The root's inode points to the file.** A hidden directory of system files was planned. It would have been a second root for `fsck` and its repair, for the sake of one name.
- **A directory's description keeps its bytes** unless it has a label. It lies in the middle of a message, so a new field would have broken every update between an old node and a new one.
- **A mapped page is never refused.** The first build refused its write-back, which loses a store that the program has long made. To let it pass costs the bound, for sparse files that are filled through a mapping.
- **The metrics read the counters on the disk.** A poll for each scrape of each node would be a million messages at 1,024 nodes.
- **`fsck`'s sieve adds the labels up** as it does blocks, with a file of *n* links counting 1/*n* for each name.

A poll, and so `df` in a tree with a limit, still asks every member.

## What was seen in the first build

**Where 64 nodes stop,** on `8111a96`. The 64 mounts share one machine of 8 cores, and are paced to reach the limit in half a minute. The quota is set while they are at work. Each row is one run.

    sudo allmend measure --fault kill --every 2 --down 2 --driver scripts/race-to-quota -- write 8589934592
    sudo allmend measure --fault stop --every 5 --down 4 --victims 4 --driver scripts/race-to-quota -- files 100000

| Limit | Filled by | Deaths | At the first refusal | Ten seconds later |
|---|---|---|--:|--:|
| 8 GiB | writes of 1 MiB | 40 killed | 336 KiB short | exact |
| 8 GiB | writes of 1 MiB | 32 stopped | 384 KiB short | exact |
| 1 TiB | `fallocate` of 64 MiB | 40 killed | 63 MiB short | 41 MiB short |
| 1 TiB | `fallocate` of 64 MiB | 32 stopped | 63 MiB short | 42 MiB short |
| 100,000 files | creates | 40 killed | exact | exact |
| 100,000 files | creates | 32 stopped | exact | exact |

The aim was 2%, or 1 GiB if that is more. No run overshot, so the bound on a silent node's allowance was not put to the test here. Each time the counts were those of a walk, and `fsck` was clean.
The first `quota set` waits for the dead: it took 1 to 3.4 s among kills, and 4 to 9 s among stopped nodes.

**What a quota costs,** on `0cd883b`: `farm` from cold caches, flat out, with 64 mounts on a quiet machine of 32 cores. The two kinds of run alternated.

    sudo allmend measure --driver scripts/bench-under-quota --case farm -- --warm-up 8s -d 10s

| thousand operations a second | 1 | 2 | 3 | 4 | 5 | median |
|---|--:|--:|--:|--:|--:|--:|
| No quota | 80.6 | 105.7 | 111.4 | 117.7 | 114.1 | 111.4 |
| One quota on the whole volume | 96.4 | 109.8 | 118.0 | 111.3 | 116.5 | 111.3 |

The aim was 5%. The medians agree, and so do the messages, 1.9 to 2.1 for an operation; the worst pair is 5.4% apart, and the best 20% the other way. A quota that is nearly full was not timed.

## What was seen in this build

Both have 64 nodes on 32 cores. [Every run](../checks/speeds-with-caches.md) is recorded.

- **The cost,** on `04489c01`, with `--warm-up 3s -d 6s`: `farm` made 73.5 / 78.1 / 78.9 thousand operations a second under one quota, and 69.0 / 77.6 / 78.5 without, in turn. The aim was under 3%, and no cost shows.
- **The race to 8 GiB** by writes, on `b1045b87`, once, with 40 nodes killed: 300 KiB short at the first refusal, and exact at the end. A walk found the same counts, and `fsck` was clean. `quota set` took 1.1 s.
