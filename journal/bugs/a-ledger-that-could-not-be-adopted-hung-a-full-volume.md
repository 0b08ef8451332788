# A ledger that could not be adopted hung a full volume

## How it showed

Three nodes each unlinked 2,500 files that a fourth had open, and left. When the volume then filled, the write never returned.

## Cause

The fourth node had room for only two of the three ledgers. A round of calling in space counts as complete only when every ledger without an
owner has been adopted, and only a complete round says `ENOSPC`. The free space and the closed orphans in the third ledger were out of reach too.

## Fix

An adopter that is half full still takes what it can soon be rid of: free space, and the orphans that are closed or are to be trimmed. Open ones stay
where they are, and are looked at again in each round and every 2 s. They have no space to give, so a round is complete without them.

## Test

`a_full_volume_says_so_while_some_open_orphans_cannot_be_adopted_and_frees_those_that_are_closed`.

## Cost

Each such look reads the inodes of the orphans that were left, and asks who has them open.
