# A write that was on the wire lands after the fence, if the reservation goes too

## How it showed

A node's link to the disk was cut with writes in its socket. It was fenced, the reservation was cleared, and the link was mended. The writes landed.

## Cause

A preemption leaves the victim's connections standing. Only the reservation refuses what arrives on them later.

## What was tried

The fencer now reads the victim's names and ISIDs with READ FULL STATUS, preempts, and then logs in as each of its paths, which obliges the target to end the old session (`iscsi/src/reinstate.rs`).
The victim has to log in again, and is [vetted](bug-fenced-node-writes-with-its-old-key.md) before it sends anything. That mends the case above.

**It is still open** if the array forbids that login, as one with a secret for each initiator does, or if the fencer dies between the preemption and the login, since the names are listed only while the key is.
For an array that forbids the login there is no fix. The write has left the victim, so no code of its own can stop it. To the array it is a well-formed command, on a session that stands, with no reservation against it.
A reset of the unit ends only the commands that have arrived. A cold reset of the target would end the session, and with it those of every other node and volume. TCP gives the write up after 5 s.

## Test

`disk/tests/failover.rs`: `writes_that_a_fenced_node_has_left_on_the_wire_do_not_land_when_the_reservation_is_cleared`, and the one after it, which is expected to fail.

## Cost

A fence takes one command and one login more, and waits at most 100 ms for the login.
