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

## What is left

A node that is mounted afresh knows of no earlier death either, and frees the orphans that it finds in its slot or adopts. The same rule would mend that, but then the space of a crashed node's deleted files
would come back a minute late after every mount. The better mend is for the view to carry the recent deaths, which changes the format. The window is as long as the fenced node stays away, and the job gets an error, never wrong bytes.

## Tests

In `crates/fs/tests/fs/successors.rs`: `they_outlive_an_upgrade_of_the_node_that_spares_them`, `they_outlive_a_takeover_of_that_node_during_which_it_sweeps`, and `they_outlive_a_restart_of_the_node_that_spares_them`, which is expected to fail.
