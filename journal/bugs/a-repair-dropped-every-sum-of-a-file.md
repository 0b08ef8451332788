# A repair dropped a file's checksums, and showed another file's bytes

Found by a review. After a lost write of any node of a file's tree, `fsck --repair` dropped all the file's sums, since old ones would fail bytes that are right.
But an old leaf of mappings may lead to blocks that another user has had since. Without sums those were read as data, and so was any other damage in that file.

**Fix.** Only the sums in outdated nodes are dropped, and none if a mapping may be outdated. A block that was overwritten meanwhile can then fail though it is right. The report names the file in any case.

**Test:** `its_repair_shows_nobody_what_a_reused_block_holds`.
