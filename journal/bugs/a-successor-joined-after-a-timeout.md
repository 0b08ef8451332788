# A successor joined after 10 s, though no member had answered

**Fixed.** Found by a review of the promises.

## How it showed

A successor with one cut link joined every 12 s, held up the others, and was evicted again. So did all successors in a long failure of the whole network. [P26](../../tests/promises/list.md) says that one joins only once the members answer or have stopped beating.

## Cause

[An earlier fix](a-survey-assumed-that-nothing-changes.md) let a timeout stand for two things that a successor could not find out, since it only read the disk: that a member merely takes no calls, and that the successors are the larger side.

Two more ways past the rule were found by reading. Of 64 members a successor called 32, drawn anew each time, so it soon missed a single cut link. And 400 ms without a heartbeat passed for death, even on a stalled disk.

## Fix

The timeout is gone. After 3 s a successor opens a second session, and beats in the lobby with its address (`membership/doorstep/porch.rs`).

- The first member finds that within 2 s, and has the members that were missed call the successor (`peers/call_back.rs`).
- Successors that reach no member call each other. If more of them answer than there are members, for 8 s, they evict those. They join when those have stopped.
- Up to 96 members are all called, and one that was missed is called again.
- A heartbeat must stand still for longer if it says that it is late, or if the successor's own reads were.

## What was weighed

Asking a member that answers to pass the request on needs no registration. But it fails with a single member, and successors still could not count each other.

An evicted member's own successor would find the volume empty before the others do, join first, and keep them out again. So a successor that finds no member, and others waiting, gives them 3 s.

## Test

`cluster/tests/simulated/doorstep.rs`. The first four failed before.
`one_member_that_a_successor_cannot_call_does_not_keep_it_out_for_ever` had cut a link altogether in place of closing a port, and so demanded this very bug. The simulator can now close a port, and the first test there has the same limit.

## Cost

A successor that waits for over 3 s takes its registrations early. If the first member is of an older release, or LIO is used with `--initiator-name`, nobody calls back, and it waits as in 0.2.0.
