# A disabled portal hid a missing secret

**Fixed.** Found by a developer (a model), when `scripts/test-against-lio` failed by chance.

**How it showed.** With one of two portal groups disabled, `mkfs` without a secret said "the target is out of order; try again later".

**Cause.** Of the portals' errors the last to come was shown, and that was a race.

**Fix.** That a portal is out of order is said only if all are (`reach_any` in `iscsi/src/connect.rs`). It costs nothing.

**Test.** `so_it_does_while_each_of_two_portal_groups_goes_away_in_turn`, on the real LIO. It shows the bug only by chance.
