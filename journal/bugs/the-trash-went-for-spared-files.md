# The trash went for the space of closed files that were being spared

**Fixed, at the price of [a wait](#what-is-left).** Found by a tester (a model). It came with [the fix of the opposite loss](an-open-file-went-before-the-trash.md), and no release had it.

## How it showed

A job removed 250 MiB of closed scratch files, and its node, which rejoins, was killed. Another job wrote 200 MiB, for which there was room. **The whole trash was deleted for good,** on a volume that ended 93% full, and on a thin disk.
It was the same if another node removed those files 10 s after the successor had begun to serve.

## Cause

For a minute after a death, a deleted file is spared if the dead node may have had it open. Nobody can tell that from a lock which was only cached, or from an entry in its ledger. Such files went only after the trash.

## Fix

Both are data that cannot be had back, and within a minute it is known which must go. So the writer waits.

- **A full volume.** While a node spares 1% of the volume or more, it reports a wait to each round of calling in space, so no call is refused and none turns to the trash (`space/spared.rs`). With less, the volume is about as full as the trash is promised to bear.
- **A thin disk.** Each member says how much it spares when it has unmapped what is free, having first adopted what it should. From 16 MiB in all, the call tries again and the trash stays (`space/thin.rs`). That question is new since 0.2.0, so no protocol changes.

Files that are on their way into the trash do not count, since they will free nothing. Without a trash nothing has changed.

| Not chosen | Why |
|---|---|
| Free the spared files first, 5 s after the death | That is the opposite loss, in any longer outage. |
| Let a death count no more once its successor has opened its files | It would end most of these waits. But the others cannot tell whose successor a node is, and a successor does not know who else has died. That takes new messages, and there was no time to try them. |

## What is left

Writers can wait for a minute and a few seconds, even though the successor is serving. A node that is told to leave waits for such a writer.

On a volume, each node goes by its own spared files, since a round's report has no field for them. If many nodes each spare under 1%, the trash still gives way. So it does for what a node of 0.2.0 spares.

## Tests

`nor_when_a_writer_needs_their_space` and `nor_when_a_writer_needs_their_storage`, in `trash/space.rs`. Without the fix the first lost its trash, and the second got `ENOSPC` once that had gone.
