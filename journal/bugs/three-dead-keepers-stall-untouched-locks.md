# Three dead keepers hold up locks that they never held

**Open.** With [`--rack`](../decisions/detours.md#racks) the loss of one rack no longer causes it.

## How it showed

`docs/locks.md` listed it as a limit, against the promise that a death stalls only what the dead node held.

## Cause

With no copy of the partition left, nobody knows which of its locks the dead held, so it is rebuilt only after their replays.

## What was tried

Nothing has been built, since only a small part can be mended.

- A lock that no survivor holds may be the dead's, with changes that are only in their journals. Only the lost table could say that it is not, so it must wait.
- A survivor's shared lock proves nothing either. If that survivor's lease was void, an exclusive grant may have passed it.
- A lock that a survivor holds exclusively could move once the three are fenced. But an idle exclusive lock is downgraded after 2 s, so those are few. It would take a new kind of row in the table, "this node may hold
  anything else", which an older release must refuse and `tools/models/keepers.pml` must check. That is a risk to every lock, and saves some of them the length of one replay.
- The new row could be avoided by recording an epoch that names no keepers, since every release rebuilds after such a record. The first keeper would decide only the keys that a survivor had reported as exclusive, and
  rebuild again after the replays. But that breaks the invariant of [locks.md](../../crates/locks/README.md#why-it-is-right), that the recorded table lists all that a member may hold, and three things rest on it.
  A key with no row counts as free, also once its holder has released it. An exclusive grant says whether anyone else has the file pinned, and a dead node's pins stand until its lease is out.
  And a takeover has only the one answer to `Census`, which does not say whose reports it lacks, so the collector needs a new message. A mistake in the first gives a survivor a block whose last change is not replayed yet.

## Test

`the_death_of_three_keepers_holds_up_no_lock_that_they_never_held`, in `crates/locks/tests/simulated/failures.rs`, is expected to fail.
