# The trash went for the space of closed files that were being spared

**Fixed if the successor comes, and [open otherwise](#what-is-left).** Found by a tester (a model). On a full volume it came with [the fix of the opposite loss](an-open-file-went-before-the-trash.md). On a thin disk 0.2.0 has it too.

## How it showed

A job removed 250 MiB of closed scratch files, and its node, which rejoins, was killed. Another job wrote 200 MiB, for which there was room. **The whole trash was deleted for good,** on a volume that ended 93% full, and on a thin disk.
It was the same if another node removed those files 10 s after the successor had begun to serve.

## Cause

For a minute after a death, a deleted file is spared if the dead node may have had it open. Nobody can tell that from a lock which was only cached, or from an entry in its ledger. Such files went only after the trash.

## Fix

A successor that has opened its files again tells every member whose successor it is (`space/returns.rs`). Once all the dead are answered for, what is still spared is garbage, and a shortage takes it before the trash.
A successor has not seen the deaths before its start, so the members' answers name those who are still awaited. If none of them knows, neither does it.

While somebody is awaited, the trash goes first as before. But if a node spares much, it first waits until the death is 5 s old. Files that are on their way into the trash do not count, since they will free nothing.

- **On a full volume,** much is 1% of it. Meanwhile the node reports a wait to each round of calling in space, so no call is refused and none turns to the trash (`space/spared.rs`).
- **On a thin disk** it is 16 MiB. A member that is asked to unmap what is free first adopts what it should, and says whether it will free more. If so the call tries again (`space/thin.rs`).
  At first any garbage counted as more. A tester (a model) removed 40 small files a second, and a writer waited for 65 s. `but_a_trickle_of_small_deletions_keeps_no_writer_from_it` makes such a load, but passed without the fix too. His script now waited 24 s, in a development build on a busy machine, against 13 s before any of this.

| Built first | Why it was taken out |
|---|---|
| Have the writer wait out the minute, and lose nothing | Writers stood still for 50 to 63 s though the successor was serving. The simulator's campaigns with a trash failed, which allow 40 s. |
| Free the largest files that nobody has seen open, 5 s after the death | Another tester (a model) cut a node off for 8 s, and its job lost an open scratch file while the trash stayed. I had taken that for the smaller loss, but the trash is promised only below 99%. |

**Cost.** One new question, in protocol 13, which each successor puts to every member. It does not wait for the answers. The question about a thin disk is new since 0.2.0 too, and has got an answer.

## A dead node's ledger

The same tester had a node without `--rejoin` die just after an `rm`, and another write into the rest of the volume. Until the ledger was adopted and worked off, those files counted as used. The first member saw the volume over 99% full,
and deleted up to 13% of the trash unasked. It now does not while it has yet to adopt in the present view, nor for 15 s after it has got an orphan so. A writer that is refused still gets room from the trash.

`nor_to_one_that_is_in_a_dead_nodes_ledger` lost its trash without that.

## What is left

While any fenced node stays away, nobody can tell its open files from its closed ones, and the trash can go for both. `nor_if_no_successor_comes` is expected to fail. The same holds for what a node of 0.2.0 spares, after the fence of such a node,
on a fresh mount in that minute, and after a blackout. A node that spares little does not wait for a successor.

A quota, and a thin disk without a trash, do not use this knowledge yet.

## Tests

`nor_when_a_writer_needs_their_space` and `nor_when_a_writer_needs_their_storage`, in `trash/space.rs`. Without the fix the first lost its trash, and the second got `ENOSPC`; both then also had a case without a successor, which failed first.
`but_the_trash_goes_before_the_large_file_of_a_node_that_is_away_though_another_is_back` holds the other side.
