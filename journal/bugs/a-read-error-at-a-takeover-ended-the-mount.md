# A read error at a takeover ended the mount

**Fixed.** Found by a tester (a model), at `13624fb9`. It broke R1 and R14.

## How it showed

A node with `--rejoin` was killed while the disk could not read its journal, and no other node was mounted. Its successor gave up, and all jobs got `ENOTCONN`, though the error passed.

**The tester's script had stopped showing it, with no fix.** Its error lasts 20 s, and a successor now spends 10 s of those on [looking for its last commit](a-disk-was-put-back-under-a-live-node.md#what-a-successor-knows-of-it).
A developer (a model) who [listed every find](../checks/every-find-and-known-bug.md) saw that this one had no page. With 50 s it showed again.

## Cause

[A successor tries again](a-successor-gave-up-too-soon.md) only after the errors that it knows to pass. A failed replay was not among them.
Nor was an unreadable sector of the view, or its old control sector. Both ended a real mount too. An unwritable view did not.

## Fix

It tries again after those as well (`may_pass` in `cli/src/mount/rejoining.rs`), and logs why calls wait.

## Cost

If the damage lasts, calls wait where they used to fail. `SIGTERM` ends the mount, and `fsck --repair` gets in between two tries.
Each try has to fence the one before, which had no slot, and so resets the LUN. With an unreadable journal that was every 16 to 26 s. A member, if there is one, takes the replay over.

## Tests

`a_successor_waits_until_its_old_journal_can_be_read` and the next, in `tests/rejoining/obstacles.rs`. Both fail without the fix. The control sector was tried only by hand.

The fix is by the developer who made that list, and no tester has tried it.
