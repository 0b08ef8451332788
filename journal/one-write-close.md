# A small file's close in one disk write

**Problem.** `close` waited for two disk writes in a row: the data, and then the commit that maps it. Untar and `rsync` do little else. With 1 ms added to each command, those two
writes were 2.4 of the 2.7 ms that untar took for a file.

## Options

- *The data in the commit.* Built, and [taken out again](carried-data.md): a data write that the disk refused could deadlock the checkpoint, and then the replay.
- *A checksum in the commit,* which a replay verifies. One slow write would hold up every later commit, and one rotten block would end the journal.
- *A checksum in the inode.* Chosen. Both earlier designs went wrong because the journal came to depend on a data write. In this one the journal knows nothing of it.

It applies to a file's first contents, up to 256 KiB in one extent, when a `close` or an `fsync` writes them back. `fs/src/data/first_contents.rs` has the protocol.
A node that closes more than 80 MB of such files a second takes two writes for the rest, since [the checksum would hold up its other calls](big-node.md#what-it-answers).

## What a hostile reading of the first draft changed

| The draft | What was wrong | Now |
|---|---|---|
| The first commit sets the size, and a reader takes it back if the data is torn. | Any code that overlooked the checksum, such as `fsck` copying a block, would show another file's old bytes. | It commits an empty file with an unwritten extent, and a reader adds the contents. Overlooking the checksum shows nothing. |
| The verdict clears the checksum in memory. | The inode travels with its lock. Its next holder would overwrite the blocks at once, and a crash then made a closed file look torn. | The checksum stays until a transaction clears it, and an overwrite waits for that one to be durable. |
| Nothing about older programs. | One would take a closed file for empty, and its next change would lose it. | A read-only feature flag. A volume made without it keeps two writes. |
| Nothing about `fsck --repair`. | It would drop the blocks of a rebuilt file as unwritten. | It reaches the verdict first. |
| Up to 1 MiB. | A keyed checksum of that takes about as long as the write that it saves. | 256 KiB. |

## What it costs

- A node that reads the file within 0.4 s of the close waits for the second transaction's commit, so for one more disk write than before.
- A file that was closed in a node's last 0.4 s is read whole at each first `stat`, until somebody changes it. If its data cannot be read there is no verdict, and it gives `EIO` like a damaged inode. If its data rots, it is empty.
- A torn file keeps its blocks, past its end, until it is written or removed.

## Tests

Torn contents are rare in the simulator, since the node must die between two writes that were sent together. With the checksum ignored, 1 seed in 3,000 failed. With the wait before an
overwrite left out, none did. So `fs/tests/fs/first_contents.rs` stages each case, and it fails with either mistake.
