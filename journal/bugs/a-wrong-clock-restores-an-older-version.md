# A wrong clock restores an older version

**Found by** a review. A name is removed on a node whose clock is ahead, made again, and removed on another. The restore gives the first version. The second stays in the trash, and is listed.

**Cause.** Versions are ordered by their removers' times of day.

**Open.** Nothing was built. The directory's version would give the true order, but a record has no room for it without a new format, and a removal through an owner does not know it. The order of filing is not that of the removals.

**Test.** `the_latest_version_comes_back_whatever_the_clocks_show`, which is expected to fail.
