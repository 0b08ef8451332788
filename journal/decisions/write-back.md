# Buffered writes, with the space reserved and the blocks chosen late

**Problem.** A size must never cover unwritten blocks, `ENOSPC` must come from `write` and not from `close`, and publishing a
frame should take at most three disk writes.

- *Write through:* each `write` allocates, writes and maps. Simplest, but a frame written in 4 KiB pieces costs 16 round trips,
  and files that grow side by side interleave their blocks.
- *Buffer, and choose blocks at `write`:* still interleaves.
- *Buffer, reserve a count, choose at write-back:* one extent for a frame, and two disk writes for create, write and close.
  Chosen, on paper. The reservation must cover the worst that the tree can need, so a full volume refuses a write a few blocks early.

Overwrites go in place. Copying would make them atomic too, but needs space to overwrite on a full volume, and scatters a file.

Three things that are easy to get wrong:

- **The tail of the last block** is undefined on the disk, because an append overwrites it in place before the size moves.
  Whoever grows the file zeroes it.
- **Truncate, then write.** If the write reached the disk before the truncation was durable, a crash would leave the old size
  with new bytes in its middle. Data waits for the last shortening.
- **An extension that needs several transactions** maps its blocks first, under the *trimming* flag, and moves the size last.

**A wrong guess.** A lock that drops from exclusive to shared still admits local readers while it is handed off. They would have
seen the buffer gone and the size not yet moved. This was found by reading the lock cache, and is why a buffered inode has a gate.
