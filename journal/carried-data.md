# A small file's data rides in its commit

**Problem.** `close` waited for two disk writes in a row: the data, and then the commit that maps it. Only files of up to
3,600 bytes, which lie in their inodes, took one.

- *A checksum in the commit.* The data is written once, beside the commit, and a replay stops at a commit whose data does
  not match. But then no commit is durable until the data of all before it has landed, so one slow or refused write holds up
  the node. And a block that rots, or is overwritten too soon, silently ends the journal.
- *The data in the commit.* It is written twice, both at once, and a replay writes it again. A commit means what it always
  meant. Chosen, on paper; the first was not built.

It is done only for a `close` or a sync, of a file that was empty, in one extent, and for at most 28 KiB in a commit. The
rest takes two writes as before. So the bytes that are written twice are bounded, and the commit still goes ahead of bulk
data. A frame of 64 KiB does not gain. Whether a higher limit pays where the disk is the bottleneck has not been measured.

**A replay must not write the data over anything newer.** Once the data has landed, the next commit voids it with a *forget*
record. Nobody waits for that, or it would be the second write again. It is enough, because the file stays locked until
the data has landed:

- a transaction that frees the blocks, or the record that releases the lock, is in that commit or a later one;
- an overwrite in place asks the journal, and waits for the record. If it follows at once, that costs the write that was saved.

A checkpoint does not pass data that has not landed. If the disk refuses the data, and no spare will take it, the file is
emptied again and the loss is [reported](lost-writes.md) as usual. A crash just then leaves a journal that cannot be replayed
until the disk is seen to, as with any block that has no home. A [salvage](salvage.md) does not write data from before a lost
commit, which may have voided it. If that data had not landed, the file shows what its blocks held before.

**Result.** In the simulator, with a disk that takes 10 ms, `close` waits for one write up to 28 KiB, and for two above
(`fs/tests/fs/carried.rs`).

**A wrong guess.** The first version gave the data to the journal before its transaction had room there. A checkpoint then
waited for the data, and the transaction for the checkpoint. Seed 1826 of the short campaign found it. The data now has
only a booking until its transaction is in.
