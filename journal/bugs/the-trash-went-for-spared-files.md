# The trash went for the space of closed files that were being spared

**Fixed, at [a price](#what-is-left).** Found by a tester (a model). It came with [the fix of the opposite loss](an-open-file-went-before-the-trash.md), and no release had it.

## How it showed

A job removed 250 MiB of closed scratch files, and its node, which rejoins, was killed. Another job wrote 200 MiB, for which there was room. **The whole trash was deleted for good,** on a volume that ended 93% full, and on a thin disk.
It was the same if another node removed those files 10 s after the successor had begun to serve.

## Cause

For a minute after a death, a deleted file is spared if the dead node may have had it open. Nobody can tell that from a lock which was only cached, or from an entry in its ledger. Such files went only after the trash.

## Fix

Neither can be had back, so the likelier garbage goes. If a node spares much in files that it has not seen open, the writer waits until the last death is 5 s old, and the node then frees the largest, a portion at a time.
A prompt successor has opened its files by then. That is the rule which a volume without a trash has had. Small files, and those that were seen open, still go after the trash.

- **On a full volume,** much is 1% of it. Meanwhile the node reports a wait to each round of calling in space, so no call is refused and none turns to the trash (`space/spared.rs`).
- **On a thin disk** it is 16 MiB. A member that is asked to unmap what is free first adopts what it should, and says whether it will free more. If so the call tries again (`space/thin.rs`). That question is new since 0.2.0, so no protocol changes.

Files that are on their way into the trash do not count, since they will free nothing.

| Not chosen | Why |
|---|---|
| Have the writer wait out the minute, and lose nothing | Built first, and it passed the tester's scripts. But writers stood still for 50 to 63 s though the successor was serving, and the simulator's campaigns with a trash failed, which allow 40 s. |
| Let a death count no more once its successor has opened its files | With that, the wait above would be needed only in a long outage. But the others cannot tell whose successor a node is, and a successor does not know who else has died. That takes new messages, and was not tried. |

## A dead node's ledger

The same tester had a node without `--rejoin` die just after an `rm`, and another write into the rest of the volume. Until the ledger was adopted and worked off, those files counted as used. The first member saw the volume over 99% full,
and deleted up to 13% of the trash unasked. It now does not while it has yet to adopt in the present view, nor for 15 s after it has got an orphan so. A writer that is refused still gets room from the trash.

`nor_to_one_that_is_in_a_dead_nodes_ledger` lost its trash without that.

## What is left

A job whose node is away for over 5 s on a full volume can lose a large nameless file that no living node has seen open, where the trash would have gone for it. It gets `ESTALE`, as in 0.2.0.
Writers wait for those 5 s, and for up to a minute if nodes keep dying in less than that.

Each node goes by its own spared files, since a round's report has no field for them. If many nodes each spare little, the trash still gives way. So it does for what a node of 0.2.0 spares.

## Tests

`nor_when_a_writer_needs_their_space` and `nor_when_a_writer_needs_their_storage`, in `trash/space.rs`. Without the fix the first lost its trash, and the second got `ENOSPC` once that had gone.
`but_the_trash_goes_before_a_large_file_that_was_seen_open` holds the other side.
