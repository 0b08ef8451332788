# After a repair that lost a commit, a file showed another's bytes

## How it showed

`SECURITY.md` listed it as a limit. The test empties a file, lets another use and free its blocks, damages the commit that emptied it, and repairs.

## Cause

A block was reused as soon as its freeing was durable in the journal. Without that commit, the file got its old map back. Data blocks carry no owner and no checksum, so nothing showed that they had been reused.

## Fix

A block of data stays in quarantine until a checkpoint has passed its freeing (`fs/src/space/pool.rs`). Then neither a home nor anything that a salvage reads has the old map. Whoever is short of space, or leaves, has that checkpoint made at once.

The lost commit may also have handed the file to a node that then deleted it. So a salvage brings back no inode whose block is free in a group, or in the pool of a sound journal.

No rule in `fsck` could do it alone. The commits that showed the reuse may be lost too, and data is written before its commit.

## Test

`a_file_whose_truncation_is_lost_does_not_show_what_its_blocks_have_held_since` and `a_file_shows_none_of_anothers_bytes_though_a_whole_journal_is_lost`, and `a_salvage_brings_back_no_file_that_another_node_has_deleted_though_its_tombstone_is_gone`, in `fsck/tests/damage/salvage.rs`.

## Cost

Freed data blocks come back after up to a second, where it was 20 ms. On a full volume, a write that needs them waits for a checkpoint.
