# Space set aside past a file's size cannot always be written

**Open.**

## How it showed

`docs/semantics.md` listed it as a limit, against its own promise that such space can be written on a full volume. The test writes to every third block of 8 MiB.

## Cause

Each write cuts an unwritten mapping in pieces, and the file's map then needs a block. Below the size, `fs/src/data/set_aside.rs` fills the whole mapping with zeros instead. It leaves out a mapping that reaches past the size.

## What was tried

Nothing yet. The part of the mapping up to the write could be filled with zeros, which keeps it to two pieces.

## Test

`space_set_aside_past_the_size_can_be_written_in_any_order_on_a_full_volume`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
