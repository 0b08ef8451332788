# A reader kept the old end of a file that had been shortened

**Fixed.**

## How it showed

Found by an independent tester, in plain use. After another node had cut a file from 1,000 bytes to 100, `FIONREAD` still said 1,000. A read lock on the last ten bytes, counted from `SEEK_END`, was put at 990, so a writer was granted the same tail.

## Cause

The kernel takes both from its own size without asking. News of a truncate lowered that only for files that were open for writing.

## Fix

It is lowered for every file that is open, under any name. As for writers, the truncate waits at most a second for that, and not at all if the file is mapped on its own node.

## Test

`a_reader_finds_the_end_where_another_nodes_truncate_has_put_it`, in `cli/tests/exactness/sizes.rs`.

## Cost

A truncate that shortens a file waits for a `stat` on each node that has it open.
