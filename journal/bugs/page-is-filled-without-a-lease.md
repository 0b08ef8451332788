# A slow node showed old bytes through a mapping, after another node's write had returned

**Fixed for a node that is slow by itself. Open on a disk that has long been slow for everybody.**

## How it showed

The disk's answers reached one node 0.55 s late, and a program there faulted in a page. The answer to one heartbeat was later still, and the node was cut off from its peers. Another node passed over it
and overwrote the page. The answer then came, the page was filled, and loads that began after that write saw the old bytes.

## Cause

[A call is answered without a lease](slow-disk-answers-no-call.md) once a later heartbeat has succeeded. That is right for the call itself. But a page stays until the next drop, 0.2 s later,
and serves loads that ask nobody. The simulator does not judge those on a node without a lease.

## Fix

A fill that ends without a lease is tried again. A node that has been passed over learns of it from its next heartbeat, and one that stays slow by itself is fenced after 12 s.
Only when its heartbeats have outlasted the lease for 15 s, or after 16 tries and as long a time, does a fill go without.
That time grows with `--fence-after`. At first only the tries counted, and at 20 s a node whose answers alone came 0.55 s late used them up in 55 s, before it was fenced, and filled its page.

## What was tried

To fill no page without a lease is exact, but then no mapping, `sendfile` or `exec` on a slow disk would ever end. To drop the page sooner only shortens the window, and the fault may then never get its page.
A whole fix needs a lease that grows with the disk's latency, which the others would have to read in the heartbeat and count out.

## Test

`a_node_without_a_lease_fills_no_page_until_it_would_have_been_fenced_for_lagging` and `with_a_long_fence_after…`, in `tests/coherence/stale_pages.rs`.
`tests/known-bugs/bytes/page_filled_without_lease.py` shows what is left, and with the argument `alone` plays the scene above.

## Cost

When the disk becomes slower than a lease, page faults and `splice` wait for the first 15 s, which is five times `--fence-after`. So do that node's writes to the same file.
