# A job kept a lent priority after its node was killed

**Found by** a review.

**How it showed.** It was not seen. A kill in the 50 ms of a loan would leave a job at the nice value -20.

**Cause.** Only the node knew of the loan.

**Fix.** Loans are noted on the board first, and the watchdog ends those that it finds there.

**Test.** `a_loan_whose_lender_has_gone_is_ended_by_its_note` in `mount/src/callers/priority.rs`, which kills no node.
