# A write that a full thin disk refused had overwritten old bytes

## How it showed

Found by an independent tester, in reading. A write that both overwrote and extended a file said `ENOSPC`, and had replaced the old bytes. It had to be one that the reserve could not cover, such as 1 MiB with a journal of 4 MiB.

## Cause

Such a write goes to the disk before it returns. All its pieces were sent together, and the disk refused only those that needed storage.

## Fix

A write that has not returned sends its new blocks first, and overwrites only when the disk has taken those (`Order::NewFirst` in `fs/src/data/write_back.rs`). That includes a write into space set aside on a full volume.
An array that needs storage for an overwrite, as one with snapshots may, can still refuse a part of one. That write says `EIO`, which leaves its range in doubt. A short count would not do: the part that landed need not be the first.

## Test

`a_write_that_is_refused_has_overwritten_nothing` and the one after it, in `fs/tests/fs/thin_and_full.rs`.

## Cost

Such a write waits for the disk twice. Buffered writes are as before.
