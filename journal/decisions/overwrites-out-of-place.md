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

An overwrite must work on a full volume, and must not empty the trash. So its blocks are a *wish* (`space/wishes.rs`): they are looked for in the groups that are free to lock, and then among the node's own frees, which takes a checkpoint.
No other node is asked. If that fails, or a thin disk refuses the new blocks, the write goes in place as before.

## Several transactions

One transaction replaces some 15 extents. More take several, which are appended in one turn and so nearly always share a commit. The call used to note "may have shown" before the first of those.
Now that note names its commit, and counts only if that has landed.

## Cost

- A file that gets small overwrites ends up with an extent for each. Its tree grows by under 1%, and to read it in order takes a command for each extent.
- The old blocks are free only after the next checkpoint, and a thin disk keeps their storage until they are unmapped.
- The number of round trips is as it was. The first commit, which lifts the checksums, is still made: the new sums may need more transactions than the mappings. A moved block's data need not wait for it, which would save one. That was not tried.
