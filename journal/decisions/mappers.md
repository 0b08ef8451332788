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

## What was not

**An `open` still takes the lock,** so `cat` on another node still drops the pages. An open must pin the file, and a pin is made only under a grant: that is how a later holder knows of it
before it frees or extends the file. A pin without a grant needs a new step along the chain of keepers, and a change to the model of the lock protocol. `fsync` and `SEEK_END` take the lock too.
