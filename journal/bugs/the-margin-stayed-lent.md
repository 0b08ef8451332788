# The margin stayed lent for good

**Fixed, before any release had it.** Found by two testers (models). It came with [the margin](../decisions/overwrites-out-of-place.md#full-volumes).

**How it showed.** On a full volume with `--rejoin`, overwrites of shared files stalled for 1 s now and then. The second tester had one job's every large overwrite of a fragmented file take 1 s, and 48 threads wait for up to 18 s.

**Cause.** An overwrite that the margin cannot meet waits for up to a second while the margin is lent, and the others queue behind it. A reservation passed its share in the loan to whichever other it gave blocks, even none.
Every write gives some number to the reserve of snapshots, which lives as long as the node. So after its first loan the margin always seemed lent.

**Wrong guess.** That three nodes waited in a ring, each for a file's lock with its margin in hand, since the script's six jobs stalled together. A log of the loan's count showed one share too many at all times.
Sharing a file mattered only because it fragments it sooner.

**Fix.** Only a write's buffer gets a share (`Reservation::transfer_with_loan`). It costs nothing.

**Test.** `one_that_is_too_large_for_the_margin_does_not_wait_for_an_earlier_one_that_has_ended`, which took 1.003 s without the fix.
