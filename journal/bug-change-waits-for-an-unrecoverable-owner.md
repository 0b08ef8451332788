# A change waits for a dead owner that cannot be recovered

**Open.**

## How it showed

By reading. A directory's owner dies with another node's `create` under way, and the disk cannot read its control sector. Calls that come later fail after 30 s. This one waits until the sector reads again.

## Cause

A call to a node ends only once that node is expired or gone, and its fence cannot be recorded.

## What was tried

The waits for locks and for an owner's answers to questions were given an end. This one was not: the asker has prepared a link, and may neither keep nor undo it until it knows what the owner did.

## Test

`a_change_ends_though_its_owner_has_died_and_cannot_be_recovered`, in `crates/fs/tests/fs/owners/deaths.rs`, is expected to fail.
