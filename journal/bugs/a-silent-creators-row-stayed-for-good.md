# The row of a creator that was silent at the wrong moment stayed for good

Fixed. It cost memory, and no answer was wrong.

**Found by** the locks' campaign, in 4 of 4,000 seeds, once [offers](../decisions/cold-lookups.md) had made it common for a creator to be listed without being asked: "it never came true that nothing was left".

**Cause.** Such a creator does not know that it is listed, and sends no release. So the keeper dropped its row when the last reader had gone, unless the creator was silent just then. Nothing looked at the row again.
That could happen before too, to a creator that had said how far it had evicted its keys.

**Fix.** The keeper tells the silent creator that it is listed, [as it now tells any](a-dead-readers-row-hid-a-files-creator.md). One that wakes then sends its release like any holder (`keeper/arbiter.rs`).

**Test.** `a_creator_that_was_silent_when_its_last_reader_went_is_told_that_it_is_listed`, which fails without it, and the campaign.
