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

## The block that was being overwritten

That still had no sum after the crash. Nor had one that was damaged before, and whose overwrite never began, or the edge of an unfinished hole.

| Idea | Verdict |
|---|---|
| Commit the new sum beside the old one | A disk writes only sectors whole, so a sound block may be any of 256 mixes. Two sums would fail 254 of them, with the confirmed bytes in each. |
| The old sum, and one for each new sector | It needs no read, but a damaged sector would pass for an old one. |
| Have the recovery sum those blocks | It shortens the time, but still takes on trust what it finds. |
| Redirect overwrites to new blocks | It breaks `fallocate`'s promise, and fragments databases. |
| **The old and new hash of each sector** | Built, as a *mix* of 37 bytes (`format/src/mixes.rs`), under the feature `strong-sums`. |

A mix made from a block that has only a mix needs a flush first, since what was read may not be durable. So does a truncate within one. A first version checked no mix at all if none of the blocks read had a sum.

**Cost.** An overwrite reads its blocks first, in the writer's time if it is a stream, and commits 0.9% of their size. Rates were not measured.

**Tests:** `and_one_to_the_block_whose_overwrite_it_has_cut_short`, and the three after it.

The scene `garbled-often` of `tests/promises` had read wrong bytes with each of the seeds 7410 to 7412. All three now pass, with 17,592 calls and 18 crashes of the disk.

## What is left

Sums and mixes take only space that is left over, since a write must not fail for them. A full volume may so lack them. A write-back whose sums take several transactions may be cut short between them.
A repair that rebuilds a file's tree drops its mixes. `and_one_to_a_block_that_was_written_on_a_full_volume` is expected to fail.
