# A small file's data in its commit: built, and taken out again

**Problem.** `close` waits for two disk writes in a row: the data, and then the commit that maps it. Only files of up to
3,600 bytes, which lie in their inodes, take one.

- *A checksum in the commit.* The data is written once, beside the commit, and a replay stops at a commit whose data does
  not match. But then no commit is durable until the data of all before it has landed, so one slow or refused write holds up
  the node. And a block that rots, or is overwritten too soon, silently ends the journal. Not built.
- *The data in the commit.* It is written twice, both at once, and a replay writes it again. Built in `a335012`, for the first
  contents of a file, up to 28 KiB.

A replay must not write the data over anything newer. So once the data had landed, the next commit voided it. Nobody waited for that
record: a freeing or a release comes no sooner, and only an overwrite in place had to ask for it.

**Result.** In the simulator `close` waited for one write, and 8,000 seeds with faults passed, with 430 replays that wrote data.
It was never measured on a real workload.

**Why it is out.** A reader found what no seed had. The mapping is durable before the disk has accepted the data. If the disk then
refuses it (no spare is left, or a thin disk is full), a transaction must take the mapping back. That needs room in the ring, while the
checkpoint that makes room must wait for it. So a slow refusal on a busy node stopped the node. Its replay met the same refusal, and its locks were
withheld until the disk was seen to. With two writes, the same fault fails one `close`.

**What a next attempt needs.** Room held back for each taking back. And a replay that can empty the file by itself, for instance from
a second image of the inode: merely skipping the data would show what the blocks held before.

**A wrong guess.** The first version gave the data to the journal before its transaction had room there, and deadlocked with the checkpoint.
A seed found that at once. We mended that case and accepted its twin as too rare, without following it into the replay.
