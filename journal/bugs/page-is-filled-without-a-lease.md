# A slow node showed old bytes through a mapping, after another node's write had returned

## How it showed

The disk's answers reached one node 0.55 s late, and a program there faulted in a page. The answer to one heartbeat was later still, and the node was cut off from its peers. Another node passed over it
and overwrote the page. The answer then came, the page was filled, and loads that began after that write saw the old bytes.

## Cause

[A call is answered without a lease](slow-disk-answers-no-call.md) once a later heartbeat has succeeded. That is right for the call itself. But a page stays until the next drop, 0.2 s later,
and serves loads that ask nobody. The simulator does not judge those on a node without a lease.

## Fix

No page is filled without a lease. So that a slow disk still gives one, each heartbeat states the length of its lease, and the others count out that (`liveness/terms.rs`).
A lease must last until the next heartbeat has returned, which is two round trips, so it is four times the disk's latency, between 0.5 and 10 s.

The latency is the second worst of the last eight. By the worst, each single stall of the disk would slow the recoveries of the next 10 s.
Two stalls still did: after two of 2.6 s, a write waited 8.6 s for a node that was killed 2 s later, where it had waited 1.2 s with `4eb8f01`. So the lease now grows only if the last two heartbeats
were slow, or half of the eight. That write then waits 1.1 s. After 6 s at 0.6 s for each command, it waits 2.6 s for a kill half a second later, and 0.6 s for one 4 s later.

When the disk gets well, the stated length runs down with the lease that is left. If it fell at once, a short heartbeat could land while the node, which has not heard so, goes by the long one.

## What was tried

The first fix let a fill go without a lease once the heartbeats had outlasted it for 15 s, or after 16 tries and as long a time, since a node that is slow by itself has been fenced by then.
At first only the tries counted, and at `--fence-after 20s` such a node used them up before it was fenced. Either way the bug stayed on a disk that was slow for everybody.

At first every slow node lengthened its lease. One that lagged by itself, with 3 s for each command, was fenced after up to 28 s and then had 10 s of lease left, so its recovery took 38 s.
The seeds of `a_node_that_stays_too_slow_for_a_lease…` missed that at first. A disk that is slow for everybody makes no suspects, so a node that has just been one now keeps the usual lease.

To drop the page sooner only shortens the window, and the fault may then never get its page.

`4eb8f01` was thought to ignore a new field in the heartbeat. It takes the sector for damaged, and so the node for silent. Nothing is stated until the feature `stated-leases` is active.

## Test

`on_a_slow_disk_pages_are_filled_again_under_a_longer_lease` and `a_node_that_cannot_lengthen_its_lease…`, in `tests/coherence/stale_pages.rs`. Also `crates/cluster/tests/simulated/terms.rs`,
and `-DTERMS` in `tools/models/leases.pml`.

## Cost

A node that dies while the disk takes over 125 ms, or within one lease after that, is recovered later, by up to 10 s. Without the feature, page faults wait for as long as the disk takes over 0.5 s.
