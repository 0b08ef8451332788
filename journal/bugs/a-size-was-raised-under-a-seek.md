# A size was raised under a seek

## How it showed

Found by the simulator. In seed 61267610 `SEEK_END` gave a size from before another node's truncate, which had returned. In seed 61175948 it gave the end of another node's write that was not yet durable. That node died, and the size went back.

## Cause

A seek reads the kernel's size when its thread next runs, so other nodes' announcements wait for it. They got past in two ways:

- `getattr` checked the size, and then waited while a new mode or owner was stored. The lock could go meanwhile, and the seek was noted only afterwards.
- An announcement waited only for the seeks that had been answered when it began. This was found by reading.

## Fix

After a wait for the mode, the size is checked again, in the turn of the reply. The kernel is made to discard that reply.
An announcement looks for seeks once more just before it raises the size.

## Test

`a_seek_that_waits_for_a_new_mode_finds_no_end_that_a_crash_takes_back`, in `tests/coherence/stale_pages.rs`, and
`an_old_announcement_also_waits_for_a_seek_that_is_answered_while_it_waits`, in `crates/fuse/src/cache/size/tests.rs`.
The two seeds repeat only on `e2fdc14`, and were not run with the fix.
