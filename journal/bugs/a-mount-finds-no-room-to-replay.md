# A mount finds no room to replay where `fsck` does

**Fixed.**

## How it showed

Found by an independent tester. Four nodes filled a thin disk and were killed. In 1 round of 15 a new mount logged "no room to replay" until it was killed after 20 s. `fsck` then recovered the dead on the same disk, and found the volume clean.

## Cause

The dead node's reserve was too little, and no node was there to share its own. Only `fsck` [took the storage of the closed journals](a-check-found-no-room-to-replay.md).
A member does so in the background, but under the ledgers' locks, and those cannot be had while their keepers wait to be recovered.

Repeating the scene with real nodes did not show the bug in 38 rounds. A simulated disk whose spare storage lies in one chosen journal shows it every time. That made three cases of it:

| The storage lies in the journal of | Why the mount did not get it |
|---|---|
| a free slot, or a node that has been recovered | It needed that ledger's lock. |
| the mounting node's own slot | A journal keeps a reserve, and so can share one, only once it has its ledger's lock. |
| another dead node | A node that comes back under its name replays its own journal before it joins. It failed at once, and recovered nobody else. |

## Fix

A replay that still finds no room after asking the members unmaps what its own journal does not use, and then each free slot's (`fs/src/replay.rs`).
A node that has yet to join also recovers the other dead, and tries again for as long as that gains anything.

An UNMAP may land late, so the free slot has to be locked. The options:

| Option | Verdict |
|---|---|
| No lock | A paused mount would erase the commits of the slot's next tenant. |
| Take the whole volume, as `fsck` does | Not possible once a second mount has joined, and a farm restarts all at once. |
| A new field in the control sector | Earlier releases would take the sector for damaged, so it would need a feature. |
| Give the slot a fenced tenant that never lived, and hold its slot lock | **Chosen** (`cluster/src/recovery/free_slots.rs`). Every release knows how to wait for that, and how to take it over from a borrower that has died. |

The first plan for the third case was to let go of the slot lock, join in another slot, and recover as a member. Reading `slot_lock::take` ended that: a recoverer that has fenced one holder,
and then finds no holder, takes the recovery for done. So a slot lock is never given up without raising the generation.

## Test

`crates/fs/tests/fs/room_to_replay.rs`: three mounting names against three places of the storage, and a borrower that is paused while others use its slots.

## Cost

None unless a replay is refused. Then each free slot's generation rises by one, at most once a minute for each recoverer.
