# A short write passed for a whole one

**Fixed.** Found by a reviewer (a model), by reading. No target is known to do it.

**How it would show.** A target answers a write GOOD, and says in the residual that it has taken only a part. The node confirms the whole.

**Cause.** A write's residual was never read.

**Fix** (`iscsi/src/connection.rs`). Such an answer counts as a write error. The write is sent again, and fails after seven tries.

**Test.** The stand-in's `short_write_rate`, in `a_write_that_the_disk_has_taken_only_in_part_is_sent_again_or_fails` (`tools/disk/tests/quirks.rs`).
