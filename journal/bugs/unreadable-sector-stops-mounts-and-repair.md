# One unreadable coordinating sector stopped every mount, recovery or repair

## How it showed

With the control sector of a slot that was never used unreadable, no node could mount, and `fsck --repair` gave up. With a dead node's, the view's head or a
keepers' record, the survivors' calls waited for ever. By reading: a member whose control sector was damaged could have its key removed as a stray.

## Cause

A table was read in one command, and one error was taken for the whole of it. Nothing bounded the wait for what could not go on, and a repair could only rewrite a sector in place.

## Fix

A failed read is narrowed to its sectors, tried again and logged (`cluster/src/read_errors.rs`). A slot that cannot be read is neither claimed nor taken for free.
Calls behind a recovery or a takeover that has failed for 30 s get `EIO`, and a node that cannot read the view for 45 s stops.
A repair rebuilds the sector, and moves it if it still cannot be read (`format/src/moved.rs`).

## Test

`fs/tests/fs/read_errors.rs`: passing errors on 19 kinds of sector during a mount, a recovery and a repair, and lasting ones on 13.

## Cost

A volume on which a sector has been moved has an incompatible feature. Read errors on the view for 45 s end every mount, even if no node dies meanwhile.

## Why the members cannot mend the view

| Idea | Why not |
|---|---|
| Write the head again from a member's copy. | Another may have written a later view, and acted on it, just before the sector failed. A swap cannot compare with what it cannot read, and a plain write would give two views one number. |
| Go on for as long as nobody dies. | An owner must have seen the view within 180 ms before it acts for another node, so calls in shared directories could never be answered. |

The members would have to agree on the last view without the disk, or keep two heads. Either is a new protocol.
