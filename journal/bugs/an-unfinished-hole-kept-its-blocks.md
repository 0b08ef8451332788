# An unfinished hole could keep its blocks for good

## How it showed

Found by the author, in reading `resolve_link`. A punch over 500 extents is interrupted after its first transaction, and the file is moved into a directory that another node owns. It read as it should, but kept 376 blocks in place of one: `du` and `df` counted them, and no other file could have them, until the file was next written or deleted. `fsck` saw nothing wrong.

So it was after a `fsck --repair`, and for a file that was open and had no name.

## Cause

A ledger lists a file once, for whatever reasons. Each piece of work that ended had its own idea of which other reasons there are, and none had been taught of holes. Nor had the repair, which makes the ledgers anew. The sweep left the hole of a file without a name to its deletion.

## Fix

One rule says whether a file has unfinished work (`has_unfinished_work` in `fs/src/space/orphan.rs`), and every piece of work that ends asks it. A repair lists the files that have such a hole. The sweep finishes the hole of a file that has no name, if it is open.

## Test

The three tests `the_blocks_of_a_hole_come_back_though_…` at the end of `crates/fs/tests/fs/punching.rs`.
