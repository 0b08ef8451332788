# A wrong clock emptied the trash

**Found by** a review. A node that was behind kept nothing, and one that was ahead expired fresh records.

**Cause.** Two clocks were compared.

**Fix.** See [the decision](../decisions/trash-clocks.md).

**Test.** `cargo nextest run --workspace a_record_lasts_its_time`
