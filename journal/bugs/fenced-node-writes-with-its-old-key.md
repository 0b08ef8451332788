# A fenced node overwrote synced data when the array gave it its key back

## How it showed

A node was paused with a write in flight, and was fenced and recovered. Another node overwrote the same blocks and synced them. The array then restarted from an older copy of its
registrations. The paused node woke, logged in, and sent its write again, over the newer data.

## Cause

The key was the only proof that a node had not been fenced. Its slot and the view both said otherwise, but it wrote before it read either.

## Fix

A path carries nothing until it has been *vetted*: it has read the sectors in which a fence of this process would show (`iscsi/src/vetting.rs`, `cluster/src/witness.rs`). That is needed after each login,
each new registration, and each pause of 0.6 s. A path in standby cannot read, so it is vetted when it becomes active.

For a member the sector is its control sector, and the fencer's note counts, not only the record. The note is durable before the key is touched, so there is no moment at which the array could restart unnoticed.
A mount that is replaying its old journal heeds the slot lock, and `fsck` the view's head. Those two change after the preemption, but before anybody else writes.
A whole sector of another volume counts as a fence. A damaged one says nothing, and the key decides as before: to stop for it would turn one bad sector into a node that nobody can recover.

## Test

`cluster/tests/simulated/key_comes_back.rs`: short pauses, a login in standby, a restart before the record, a new volume, `fsck`, and a replay.

## Cost

One read after each login and each pause of 0.6 s. A node whose fencer died between its note and the preemption now stops at its next login, where it used to go on.
