# A crash left synced blocks without checksums

Found by a tester (a model): a program overwrote a file and synced it, its node died, and a bit that then flipped was read as data. A scrub gave the damage a valid sum.
A review added that a partial write read such a block once, and so stored a bit that had flipped on the way. Two checks had seen wrong bytes after a crash on a disk that garbles reads, which this would explain.

**Cause.** To save a commit for each overwrite, sums were taken out of the tree a MiB at a time, and 32 MiB ahead of a stream. They stayed in memory until the close, whatever was synced.

**Fix.** Those held sums are gone. An overwrite lifts only its own blocks' sums, and the commit that ends its write-back has the new ones.
Every block without a sum is read until two reads agree, in the one place where blocks arrive. That also has a read that never agrees ask whether its lock is void, before it reports damage.

**Cost.** 100 overwrites with an `fsync` each take 200 commits, where they took 102. A stream that overwrites commits once for each stride, though not in the caller's time.
Files older than the feature are read twice until a scrub. Rates were not measured.

**Tests:** `a_database_waits_for_one_more_commit_and_has_a_sum_for_all_that_it_has_synced`, `a_crash_leaves_the_blocks_around_an_overwrite_their_sums`,
`nor_is_it_returned_or_stored_where_a_block_has_no_sum` and `damage_after_a_crash.py`.

## What is left

A block whose overwrite was under way at the crash has no sum until a scrub. `and_one_to_the_block_whose_overwrite_it_has_cut_short` is expected to fail.

| Idea | Why it was not built |
|---|---|
| Commit the new sum beside the old one | A disk writes only sectors whole, so a sound block may be any of 256 mixes. Two sums would fail 254 of them, with the confirmed bytes in each. |
| The old and new sum of each sector | That is exact, and takes 64 bytes a block in a new kind of item, so a feature flag and room in the tree that a full volume lacks. |
| Have the recovery sum those blocks | It shortens the time, but still takes on trust what it finds. |
| Redirect overwrites to new blocks | It breaks `fallocate`'s promise. |
