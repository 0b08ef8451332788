# A failed flush was repeated without its write

Found by a tester (a model), who compared the initiator with the SCSI standard.

## How it showed

On a disk with a cache and no FUA, a proxy dropped one write and failed the next flush with a deferred error. `fsync` succeeded, and nothing was logged.

## Cause

A flush was retried like any command. A disk tells of a lost write once, so the second flush succeeded. A deferred error was also taken for the present command's own, so a deferred RECOVERED ERROR passed for the success of a command that had not run.

## Fix

A failed flush, or a deferred error for any command, makes every unsettled write of the session happen again (`iscsi/src/lost_writes.rs`). To raise the epoch there, as first suggested, is not enough:

- Of two flushes side by side, one draws the report, and the other may succeed first. So a write waits for all flushes that overlap its own.
- A bad sector would be written for ever. So a write fails at its ninth loss. The report does not name the write, so from their second loss on writes take turns.
- A cache may go on showing a compare-and-write that it has lost. The repeat then miscompares, so the sector is swapped for itself.

An array that reports one initiator's lost write only to another still loses it unseen.

## Test

`tools/disk/tests/failures.rs`: the two that begin with `without_fua`. The stand-in disk has the fault `lacks_fua` for them.

## Cost

None on a disk with FUA. Without it, a write can wait for one more flush.
