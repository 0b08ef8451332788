# A reader kept the old end of a file that had been shortened

**Fixed.**

## How it showed

Found by an independent tester, in plain use. After another node had cut a file from 1,000 bytes to 100, `FIONREAD` still said 1,000. A read lock on the last ten bytes, counted from `SEEK_END`, was put at 990, so a writer was granted the same tail.

## Cause

The kernel takes both from its own size without asking. News of a truncate lowered that only for files that were open for writing.

## Fix

It is lowered for every file that is open, under any name. As for writers, the truncate waits at most a second for that, and not at all if the file is mapped on its own node.
A second tester found the old end after an `open` that had overlapped the truncate. So every `open` now lowers a size that is too large, as one for appending did.

## Test

`a_reader_finds_the_end_where_another_nodes_truncate_has_put_it` and `so_does_one_whose_open_overlaps_the_truncate`, in `cli/tests/exactness/sizes.rs`.

## Cost

A truncate that shortens a file waits for a `stat` on each node that has it open. On an overloaded machine, one idle reader made a save with `O_TRUNC` take 20 ms where it took 6.
It took 0.4 s if the reader's node had no file handles, the file had been renamed, and the reader had 15,000 descriptors.
