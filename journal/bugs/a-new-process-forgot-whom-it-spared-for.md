# A node's new process forgot for whom it was sparing deleted files

## How it showed

Found by the check of the promises, once. A job held a replaced file open through a takeover, was not barred, and got `ESTALE` from its `close`. Its node had been away for 2.4 s, and the file should have stayed for 60 s.
The logs showed that another node had been upgraded in that gap.

## Cause

A node spares orphans for the deaths that it has seen in the view, and keeps that list in memory. The successor of a *fenced* node makes up for that by counting its own start as a death (`Fs::reopened`).
The successor in an *upgrade* did not, so it freed what its predecessor had been sparing. A test in the simulator, written from that guess, failed at once.

## Fix

`Fs::inherit` now calls `reopened` too. So for 60 s after an upgrade that node frees no deleted file that another node has heard of, unless space is short.
To pass the list on would cost nothing in calm times, but the encoding of a bequest must not change, and an older release would not send it.

## The same again

[A later check](../checks/promise-check-da52e03c.md) met it with no upgrade and no fresh mount. A death counts only for files that are found closed after it, so that none is spared for ever.
But a successor dated its own from the *end* of its takeover, and so freed whatever it had swept during it. `Spared::end_transit` now forgets those findings.

## A fresh mount

A node that was mounted afresh knew of no earlier death either. It now looks at the slots as it joins: if the last end in any was the death of a node that rejoins, it counts its own start as a death.
That needs no clock and no new format. It errs towards sparing, since a slot says so until its next tenant has ended. So on such a volume a new mount frees what others have heard of a minute late.

## Tests

In `crates/fs/tests/fs/successors.rs`: `they_outlive_an_upgrade_of_the_node_that_spares_them`, `they_outlive_a_takeover_of_that_node_during_which_it_sweeps`, and `they_outlive_a_restart_of_the_node_that_spares_them`.
