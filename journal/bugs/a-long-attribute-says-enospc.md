# A long extended attribute is refused on a volume that has room

## How it showed

In a test that spreads the ledger's cells on purpose, replacing an attribute of 64 KiB says `ENOSPC` on a volume that is all but empty. The old value stays.

## Cause

The replacement is one transaction, and each extent that it takes or frees can change three pages of the ledger. [More than 120 blocks are refused](setxattr-panics-a-node.md).

## Fix

An edit that needs a tree node takes the block of one that it has freed. So a replacement changes the ledger only by the difference between the two values.
And a leaf that overflows with an attribute's chunks is split just behind them, so the longest takes about 20 nodes, where it could take 28.

Each node then costs at most four blocks of the transaction, itself and three pages. That is some 90 in all.

## Test

The last two in `crates/fs/tests/fs/transactions.rs`.
