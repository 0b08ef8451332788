# One `setxattr` made a node panic

## How it showed

A user spread the ledger's cells with open files that had no name, and replaced an attribute of 64 KiB: "a transaction of 97 blocks and 19 forgets is too large".

## Cause

Each extent that is taken or freed can change three pages of the ledger. The room for one step of work, 48 blocks, was a guess, and nothing but the journal's assertion checked it.
Deleting a file took a whole attribute for one step.

## Fix

Raising the limit is not enough. An attribute that is followed by another takes 28 nodes instead of 19, and its replacement then exceeded 120 blocks too.

`fs/src/txn/size.rs` derives the worst step from the height of the tree. Deleting takes an attribute apart from its end, one item in a step. Every transaction is measured
before it changes anything, on a copy of the ledger if a quick bound is not enough, and refused with `ENOSPC` if it is too large. The journal allows 120 blocks, which is one worst step in a tree of five levels.

## Test

`fs/tests/fs/transactions.rs`.

## Cost

A commit is sent once it holds about 130 blocks, where it could hold 154. The format is the same. A very long attribute [could be refused](a-long-attribute-says-enospc.md) on a node whose ledger was scattered in the worst way.
