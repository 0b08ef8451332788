# An overwrite that a successor may have to finish gets new blocks

## The problem

[Receipts](receipts.md) tell whether a commit has landed. But an overwrite changed its blocks in place, before its commit. So after a kill, another node [read half of a write that then succeeded](../bugs/a-finished-write-was-seen-torn.md).
And the successor had to infer whether it might repeat the write, which failed whenever another node had changed any part of the file.

## Options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Keep the file locked until the successor has finished, by a pin that is retained like an advisory lock | A retention ends after some seconds, and an outage need not. After it the bug is back, and the successor cannot know who has read. Every read of every node would have to ask for the pin, and 0.2.0 would not. |
| Say `EIO` for every overwrite that may have shown | That is true to the readers, but fails every job that overwrites at a kill, and leaves its file torn. |
| Write the data to the journal first | It takes a new record and a flag, and writes every byte twice. |
| Move only what spans several sectors | One sector is never torn, but still shows before its commit, so the inference would stay. |
| **Give the overwritten blocks new places** | Chosen. The write shows with its commit or never, however long the outage. Snapshots had the write-back for it already. It changes no format and no protocol. |

It holds only for calls that keep notes, so only with `--rejoin`, and not for stores to a mapping. An append leaves its file's last block where it is, since what lies past the size shows only with the commit anyway.

## Space

An overwrite must work on a full volume, and must not empty the trash. So its blocks are a *wish* (`space/wishes.rs`): they are looked for in the groups that are free to lock, in the node's margin, and then among its own frees, which takes a checkpoint.
If that fails, or a thin disk refuses the new blocks, the write goes in place as before.

### Full volumes

A node that rejoins keeps a *margin* of up to 2 MiB (`space/margin.rs`). It is only a count in its pool, so no format or protocol changes. A move takes from it and frees as much, and freed blocks fill it first.
Overwrites take turns at it, a checkpoint each if they are large. All margins together are at most 0.2% of the volume, within the 0.5% at which it may count as full. `df` shows them as free.
The simulator's campaign allows only 8 free blocks at an `ENOSPC`, and failed while every node that rejoins kept one. Its nodes keep no notes, so they now have no margin, and it does not cover that. `receipts.rs` checks the bound.

The first form filled the margin only now and then, and passed by luck: a successor's overwrites took its blocks as spare ones, and a round called in the rest. Now every reservation that ends fills it.
A tester (a model) found that overwrites of a shared file stalled for 1 s again and again. A call that had the margin, and then needed more, waited for itself. It now gives its loan back first. Four of his six jobs still stalled once in 6 s, where it had been four times: [the margin stayed lent](../bugs/the-margin-stayed-lent.md). A simulated test of two such jobs passed without the fix too, and was dropped.

Another node adopts a dead one's pool after 2 s, margin and all. I first had the successor call in space for it. But such a round can free the deleted files that are kept for an absent node, as the same tester showed, so that was taken out.

| Not built | Why |
|---|---|
| Keep the margin whatever the pool has, as a debt | A call that wants three blocks would take over a hundred rounds to fill it first. |
| Move to the margin, write in place, and move back | Trees would not grow, but every byte would be written twice. |
| In place, note the old bytes' checksum, and finish a write whose sectors are all old or new | Another node may have read the new bytes and put the old ones back. |

### Thin disks

The first form moved until the disk was full. A tester (a model) had one job overwrite a file of 32 MiB on a disk with 130 MiB to spare. The old blocks keep their storage until they are unmapped, so within 3 s
the disk was full, **the trash was emptied,** and another node got `ENOSPC`. My guess that a refused write could simply go in place was wrong: the refusal itself has those effects.

No node knows how much storage is left. The second form moved 8 MiB a minute and wrote the rest in place, with the old bug.

Now a node that has left 8 MiB behind takes a checkpoint, and moves into those very blocks, which need no new storage (`space/vacated.rs`). They go back to the pool after a minute, or when space is wanted.
It takes more only for overwrites that are under way side by side. `nor_do_they_take_much_of_a_thin_disks_storage` tests that.
Blocks that small overwrites have left are crumbs, and a large one that follows gets those.

## Several transactions

One transaction replaces some 15 extents. More take several, which are appended in one turn and so nearly always share a commit. The call used to note "may have shown" before the first of those.
Now that note names its commit, and counts only if that has landed.

## Cost

- A file that gets small overwrites ends up with an extent for each. Its tree grows by under 1%, and to read it in order takes a command for each extent.
- If the free space is all in pieces of 4 KiB, a tester (a model) found overwrites of 1 MiB ten times slower. A wish that only crumbs can meet should be denied, and is not.
- The old blocks are free only after the next checkpoint, and a thin disk keeps their storage until they are unmapped.
- The number of round trips is as it was. The first commit, which lifts the checksums, is still made: the new sums may need more transactions than the mappings. A moved block's data need not wait for it, which would save one. That was not tried.

| Development build, a disk of 250 us, a machine with several times more work than cores | In place | Moved |
|---|--:|--:|
| An overwrite of 1 MiB, ms | 18.4, 10.6, 7.9 | 15.2, 8.7, 11.2 |
| One of 4 KiB, ms | 5.7, 3.2, 2.9 | 4.2, 2.8, 2.4 |
| Another node's read of 32 MiB after 2,000 of those, ms | 177, 114, 91 | 115, 115, 120 |

The noise hides any difference. An array of spinning disks would show the last one.

To reuse vacated blocks, against writing in place beyond the ration: release builds in turn, a thin disk of 300 us, a busy machine, and a file of 32 MiB.

| ms | In place | Reused |
|---|--:|--:|
| An overwrite of 1 MiB | 8.2, 9.1, 8.5 | 7.3, 8.6, 7.1 |
| One of 4 KiB | 3.1, 3.0, 2.8 | 2.8, 2.9, 3.3 |
| One of 1 MiB after 2,500 of those | 9.1, 8.0, 10.3 | 12.8, 15.5, 15.8 |

## Checks

Few tests keep notes, so every overwrite was made to move for one run. 300 seeds of the simulator passed, with quotas, and so did 201 of 210 tests of contents, sums, quotas and full and thin disks.
Going by their messages, the other nine damage, refuse or count writes at a block's old place.
