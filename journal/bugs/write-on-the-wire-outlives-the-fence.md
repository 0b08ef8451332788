# A write that was on the wire lands after the fence, if the reservation goes too

**Fixed, unless the array does not let the fencer end the session.**

## How it showed

A node's link to the disk was cut with writes in its socket. It was fenced, the reservation was cleared, and the link was mended. The writes landed.

## Cause

A preemption leaves the victim's connections standing. Only the reservation refuses what arrives on them later.

## Fix

The fencer reads the victim's names and ISIDs with READ FULL STATUS, and logs in as each of its paths, which obliges the target to end the old session (`iscsi/src/reinstate.rs`).
The victim has to log in again, and is [vetted](fenced-node-writes-with-its-old-key.md) before it sends anything. The names are listed only while the key is, so the fencer does this after its note and *before* it preempts:
if it dies, either the sessions are over or the next fencer finds the names. It does so again afterwards, for a victim without a slot, which has no note to find.

## Why there is no fix for the rest

The array may forbid that login, as one with a secret for each initiator does, or the controller may hang. The write has left the victim, so no code of its own can stop it. To the array it is a well-formed command, on a session
that stands, with no reservation against it. A reset of the unit ends only the commands that have arrived. A cold reset of the target would end the session, and with it those of every other node and volume.

Nor can the fencer wait the write out before it replays. TCP gives a write up after 5 s, but not one that a hung controller has acknowledged, or that lies in the socket of a virtual machine whose timers are paused with it.

To insist on each login was tried, and undone. In the failing test the fence then took 180 s, and still ended with no proof. Without a bound, no dead node would be recovered while one controller hangs. It also made a preemption wait for another path's drain.

## Test

`disk/tests/failover.rs`: `writes_that_a_fenced_node_has_left_on_the_wire_do_not_land_when_the_reservation_is_cleared` and the two after it. The last is expected to fail.
A login without a secret is one request, so one that has waited at a hung controller ends the session if it is taken up first. With the test's one seed and fixed wait, the controller always came round just before the login's turn, so the bug no longer showed. The wait now varies by 10 ms, over 16 seeds.
`cluster/tests/simulated/failovers.rs`: `a_write_on_the_wire_does_not_land_after_the_replay…`.

## Cost

A fence takes two commands and two logins for each path more, and waits at most 100 ms for each of the two logins. Two nodes that fence each other in the same moment now both stop at once.
Before, one of them went on until its next login.

## Since then

`mkfs` [refuses](../decisions/proving-a-fence.md#the-trial) an array on which a login does not end another initiator's session. Volumes that exist still mount, so all of the above stays.
