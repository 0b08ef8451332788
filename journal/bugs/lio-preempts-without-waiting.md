# On LIO, a fenced node's write landed after the fence

**Fixed. A portal that is lost costs `--disk-command-timeout`.**

## How it showed

LIO (Linux 6.1) served a device that delays each write by 2 s. An initiator sent a write, and was paused or killed. PREEMPT AND ABORT was answered GOOD within 0.2 s, and the write landed afterwards.
A replay would have been over by then.

## Cause

When the victim is not the reservation's holder, `core_scsi3_pro_preempt` removes its registrations and returns. It neither aborts their commands nor waits for them, as the standard demands.

## Fix

A login under a session's name and ISID does wait for that session's commands on LIO, even if its connection has closed. A fencer [already made that login](write-on-the-wire-outlives-the-fence.md), but gave it only 100 ms.
On a disk whose vendor is `LIO-ORG` it now waits for the answer, and asks again while the portal takes connections and answers nothing, up to `--disk-command-timeout` (`iscsi/src/reinstate.rs`).
It does so before it preempts, so a second fencer that finds the key gone need not.

## Why there is no quick fix for a lost portal

No login reaches a portal group that is down, and the same goes for a node that drains a lost path of its own. A reset does not help: `__target_check_io_state` passes over the commands of a connection that is closing.
What is left is to wait for the portal, which is to have no failover, or for minutes at each one.

An LIO that [nothing gives away](two-nodes-took-one-slot-on-lio.md#lio-under-another-name) gets an unknown disk's proofs, of which the reset is not whole there.

## Test

`cluster/tests/simulated/failovers.rs`: `so_it_does_on_lio_whose_preemption_waits_for_nothing`. On LIO itself, by `scripts/test-against-lio`: `a_fence_outlasts_the_writes_that_the_disk_holds`.
`on_lio_a_write_that_is_held_behind_a_lost_portal_does_not_undo_a_later_one`, in `disk/tests/failover.rs`, has a node's own lost portal.

## Cost

On LIO a fence waits for the victim's writes, as it does elsewhere, and up to 10 s more if a portal drops packets in silence.

## The fencer and a lost portal

A fencer now keeps asking a portal that is lost, or refuses the name, for `--disk-command-timeout`. It does so before it preempts, so that a second fencer still finds the key and waits too. It then resets the unit,
for a victim that could reach the portal all along. Disks of other vendors have [proofs of their own](../decisions/proving-a-fence.md).
