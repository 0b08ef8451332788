# Reads of a file that is mapped for writing go to the node that maps it

## The problem

A recall drops a mapped file's pages, and `invalidate_inode_pages2_range` drops pinned ones too. What [a read](../bugs/read-into-a-mapping-was-lost.md) or
[`process_vm_writev`](../bugs/a-copy-into-a-mapping-was-lost.md) then copies into them is lost. Any `stat` on another node was enough, so a monitor could damage a frame.
A write-back does no such harm: the page stays in its file, and the kernel dirties it again after the copy.

## What was built

A node that fills a page for a writable mapping marks the lock sticky. The others' `read`, `stat`, `getxattr` and `listxattr` then go to it, by the way that questions go to a directory's owner (`data/mapper.rs`).
It has the range written back by `sync_file_range`, commits, and answers. A `read` on its own node writes back in the same way, where it used to drop.

- **An answer shows only what is durable,** as a handoff did.
- **An answer can be overtaken** by a notice of a new size or owner, or by the lock itself, and would then set the asker's kernel back. It is thrown away, and the question put again.
  That is not rare: 511 times in 2,000 simulated seeds, which had 1,753 forwarded reads and 9 mappers that died over a question.
- **Any trouble ends in taking the lock,** which is the old way. At first the asker waited for a live mapper without limit. A test that holds a write-back until the lock is recalled then hung. The limit is now 5 s.
- **A write-back for a reader waits for [a ring's read that is being made again](../bugs/a-ring-was-not-seen.md),** as a recall does. At first it did not, since it drops nothing. But once a file has lost
  pages, the node cannot tell such a write-back from a drop. A reader every millisecond then spoilt all nine tries, and the read failed with `EIO`: in 10 runs of 10, and in none of 10 with the wait.
  One `open` on the other node is enough for that first drop (`a_long_read_into_a_mapping_that_has_lost_pages_before_is_kept_too`).
  The search began because its twin without that `open` had failed three times of three on a quiet machine, whose output is not at hand. On a busy one it never failed, nor saw a drop,
  whatever the reader's pace or start. So that those failures had this cause is likely, and not shown.

## What was not

**An `open` still takes the lock,** so `cat` on another node still drops the pages. An open must pin the file, and a pin is made only under a grant: that is how a later holder knows of it
before it frees or extends the file. A pin without a grant needs a new step along the chain of keepers, and a change to the model of the lock protocol. `fsync` and `SEEK_END` take the lock too.

## What it costs

Medians on another node than the mapper. A debug build on four cores of a busy machine, which was busier for the second column:

| | Taking the lock | Asking the mapper |
|---|--:|--:|
| A store, and then a read of it | 4,060 µs | 2,090 µs |
| A read of 4 KiB, while the mapping lies idle | 50 µs | 940 µs |
| The same for 1 MiB | 2,060 µs | 8,260 µs |
| The same for `fstat` | 13 µs | 780 µs |

Three nodes that had the file open before it was mapped made 450 reads of 64 KiB a second each, where a release build of `4eb8f01` made 6,800. When the mapper was paused they waited 3.0 s, where they had waited 0.1 s.
Any later `open` takes the lock, which ends both costs until the mapper's next fault.

So an idle writable mapping now slows all other readers of its file. To give the lock up after so many questions, as a directory's owner does, would bring the loss back: an idle mapping and a pinned one look the same.

## The node still stores a read's bytes where a look says

After a drop, `calls/pinned.rs` writes what a read has returned to the file in which its buffer lies. The bytes are the node's own, but the place comes from a look at the caller, and a look should decide only how long the node waits.

The guesses have gone: [nothing is written on the word of a ring's entry](../bugs/an-ended-read-was-made-again.md). What is left goes by the arguments of the call in which the thread is asleep.
To take that out too was built, in "Try failing a read whose mapped buffer may have lost its pages", and taken back. It gave `EIO` if the node had begun a drop since the thread's last read. Of 300 reads of 256 KiB into a mapping:

| Every 5 ms | Storing: failed, lost | Failing: failed, lost |
|---|--:|--:|
| another node writes elsewhere in the file | 0, 0 | 9, 11 |
| another node opens the file | 0, 0 | 12, 4 |
| the same machine maps another part of it | 0, 0 | 0, 8 |

With one reader on another node, `read_into_mapping.c` lost a read in one run of six, and got `EIO` in another. Two tests of reads by AIO and by 32-bit programs failed.

A more careful count could turn the losses of the first two rows into errors. Those of the third are the kernel's drops, which the node cannot tell from any write-back, so it would have to fail nearly every such read.
Nor can the kernel be made to repeat a synchronous read: `fuse_dev_do_write` refuses `ERESTARTSYS`. So programs that work today, even on one node, would fail.
