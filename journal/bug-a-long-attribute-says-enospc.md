# A long extended attribute is refused on a volume that has room

**Open.**

## How it showed

In a test that spreads the ledger's cells on purpose, replacing an attribute of 64 KiB says `ENOSPC` on a volume that is all but empty. The old value stays.

## Cause

The replacement is one transaction, and each extent that it takes or frees can change three pages of the ledger. [More than 120 blocks are refused](bug-setxattr-panics-a-node.md).

## What was tried

A higher limit, which that file shows not to be enough. Not tried: to write the new value in steps, and switch to it in the last.

## Test

`an_attribute_that_another_follows_can_be_replaced_in_a_scattered_ledger`, in `crates/fs/tests/fs/transactions.rs`, is expected to fail.
