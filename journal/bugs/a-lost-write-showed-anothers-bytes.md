# A lost write showed another user's bytes

Found by a review. If the disk lost the first write of a block that had no sum, the file had whatever a deleted one had left there.

**Fix.** On a volume without `checksums`, data is read back as metadata is. Where a sum finds no room, its block is read back before the commit, and the write is reported lost if it differs.

**Cost.** A read for each write on such volumes. It was not measured.

**Left.** A crash between a very large write's mappings and its sums, together with a lost write.

**Test:** `a_lost_write_of_a_block_without_a_sum_shows_nothing_of_what_lay_there`. The case of a full volume has none.
