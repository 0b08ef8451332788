# A node that waited for a held write of its own recovered nobody

## How it showed

Found by an independent tester of the failover. The array held one write of node a for 40 s. Another node was killed, whose guardian was a. A third node's read of the dead one's file waited 38.7 s, where it takes 0.7 s.

## Cause

A preemption names its sender's key. While a node drains a lost path, its one working path has the draining key instead, so the session kept preemptions waiting until the drain had ended. The node's heartbeats went on, so nobody took over its duty.

## Fix

A preemption names the key that its path has (`iscsi/src/session.rs`, `route`). A fence of the sender removes its whole family of keys, so this gives a fenced node no right that it lacked.

A preemption that finds no key is answered with a conflict, upon which a path used to carry nothing until the registrar had looked at it. That is busy with the drain, so a draining path now carries on. If it has lost its own registration, its next write says so.

## What is left

A fence that needs a reset still waits for the held write, as a reset waits for every write. So does any fence on an array that takes one change of reservations at a time.

If the node's own heartbeat was in flight on the lost path, it [stops beating](a-hung-controller-held-up-bystanders.md#cause), and begins no fence until the array lets go. Seed 335 of the first test below shows that, alone among 400.

## Test

`cluster/tests/simulated/failovers.rs`: `a_node_that_waits_for_a_held_write_of_its_own_recovers_another_meanwhile`. `disk/tests/failover.rs`: `a_draining_path_carries_preemptions_and_goes_on_after_one_that_finds_no_key`.

## Cost

A preemption that crosses the end of a drain names a key that has just been changed. It is refused and sent again, and that fence takes a reset.
