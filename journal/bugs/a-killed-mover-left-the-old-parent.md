# A killed mover left a directory its old parent for good

**Found by** a tester (a model), in 6 of 10 tries.

**How it showed.** With `--rejoin`, a node died in a directory's `rename`, and the renaming job was killed before the successor had joined. In another job, `../file` then opened the old parent's file.

**Cause.** The tables had the new name, and the kernel the old. A successor learnt of that [only from the request](a-half-made-rename-left-the-old-parent.md), and never admits a killed caller's.

**Fix.** Before a rename changes a directory's record, it notes the inode with the number of its request. A successor walks to each whose request was not answered (`fuse/src/calls/succession/directories.rs`).
To note the names where a killed caller is let go was not chosen, since there is more than one such place.

**Test.** `nor_does_one_whose_mover_is_killed_while_there_is_no_node`, in `tests/rejoining/names.rs`.

**Cost.** A few stores to memory in each rename of a directory.
