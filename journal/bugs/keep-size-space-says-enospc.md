# Space set aside past a file's size could not always be written

## How it showed

`docs/semantics.md` listed it as a limit, against its own promise that such space can be written on a full volume. The test writes to every third block of 8 MiB.

## Cause

Each write cuts an unwritten mapping in pieces, and the file's map then needs a block. Below the size, `fs/src/data/set_aside.rs` fills the whole mapping with zeros instead. It leaves out a mapping that reaches past the size.

## Fix

The write makes room in the map: it fills the pieces that earlier writes have left with zeros, and joins them. That needs room for one cut to begin with.

At first only `fallocate` left that room, and attributes, holes and other writes could take it. Now every insertion into such a leaf leaves it, but for a write-back that finds no block for another leaf.
A hole between two pieces would keep them from being joined, so a punch first gets the room back.

## Test

`crates/fs/tests/fs/set_aside.rs`.

## Cost

On a full volume, a file with such space can be refused an attribute or a punch a hundred bytes of its map sooner. A punch there may first have to write zeros.
Files of earlier releases may lack the room until their leaf is next split.
