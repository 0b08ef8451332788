# Records of unreadable files blocked the trash

**Fixed, before any release had it.** Found by [a tester (a model)](../checks/a-tester-on-the-trash-and-the-gateways.md), in the fix that made unknown differ from absent.

**How it showed.** With one unreadable inode or bin in the trash, a removal on a full volume freed nothing, and a write at a quota then waited for ever.
With 128 such inodes the trash gave up nothing more. `trash enable` after `trash disable` never returned.

**Cause.** The record of an unreadable file used to be dropped, which leaked the file. The fix kept it. But three places still counted on every record to go in the end:
the look whether the trash is empty, the batch of the oldest 128, and the loop that empties a disabled trash.

**Wrong guess.** That a gap must also forbid the conclusion "the trash has no room for this file". That conclusion destroys nothing that the gap holds.
It only frees a file that its user has removed, on a volume where nothing else can give way.

**Fix.** A record whose file the disk has failed is *stuck* (`trash/expiry.rs`). It stays and is tried again, but fills no batch, and does not count as something to give.
A refusal for lack of space says `ENOSPC` beside an unreadable bin too. `expire` hands its damage up, so the emptying ends with the disk's error.

**Cost.** Each node learns of a stuck record by waiting 10 s for it, 32 at a time. Stuck records are read again with each batch.

**Tests.** In `crates/fs/tests/fs/trash/guesses.rs`: `nor_do_more_such_files_than_a_batch_holds`, `a_full_volume_can_be_emptied_beside_a_trash_that_cannot_be_read`, and the second half of `a_trash_that_cannot_be_read_is_not_taken_for_empty`.
The tester's four scripts no longer show their bugs on real mounts. No tester has tried this fix.

## What is left

A new quota or trash needs a number that no record carries. While a bin is unreadable none is known to be free, so the command fails with `EIO`.
