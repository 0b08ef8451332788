# A full volume had no trash

**Found by** a review. At 95% full nothing was kept.

**Cause.** The trash gave way at 85%.

**Fix.** It does so at 99%, and not while a node is silent. To wait for a refusal was rejected: with no free space, each death would stall all writers.

**Test.** `cargo nextest run --workspace a_volume_that_is_97`
