# A crash could leave a hole half punched

## How it showed

`docs/semantics.md` listed it as a limit. The test kills a node in the middle of a punch, and finds the inner blocks gone and the edges as they were.

## Cause

A punch freed the whole blocks in one transaction or more, and then zeroed the edges in place. `FALLOC_FL_ZERO_RANGE` was a punch and then a preallocation, so it could also fail with `ENOSPC` after it had erased the bytes.

## Fix

To copy the edges, and map the copies in the transaction that frees the rest, needed space and did only for some dozens of extents.

Now the first transaction records the hole in the inode (`fs/src/data/punch.rs`). Readers see zeros there. The call itself, the next writer or the sweep of orphans frees the rest and zeroes the edges.

`FALLOC_FL_ZERO_RANGE` first sets aside what the range lacks. It then records a hole that keeps its blocks, and moves the size in the same transaction.

## Test

`crates/fs/tests/fs/punching.rs`.

## Cost

The inode has four new fields, in bytes that were spare. A node of an earlier release does not know them, and can see a hole half punched as before. If it writes to the file then, the hole stays so. A punch with an edge in a block waits for a commit.
