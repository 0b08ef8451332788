# Space set aside past a file's size cannot always be written

**Mostly fixed.** One case is open.

## How it showed

`docs/semantics.md` listed it as a limit, against its own promise that such space can be written on a full volume. The test writes to every third block of 8 MiB.

## Cause

Each write cuts an unwritten mapping in pieces, and the file's map then needs a block. Below the size, `fs/src/data/set_aside.rs` fills the whole mapping with zeros instead. It leaves out a mapping that reaches past the size.

## What was tried

The write now makes room in the map: it fills the pieces that earlier writes have left with zeros, and joins them. And `fallocate` leaves room for one cut in every leaf. So scattered writes succeed.

That frees nothing in a leaf whose room has since gone to other items. The write must cut its mapping, since no written block may lie past the size, and there is no block for a new leaf.

## Test

`space_set_aside_past_the_size_can_be_written_in_any_order_on_a_full_volume`, in `crates/fs/tests/fs/set_aside.rs`, passes, as does the next. The last one there is expected to fail.
