# The write-back of an earlier store undid `utimes`

## How it showed

Found by an independent tester of what programs see. A job filled a file through a mapping, set its times, and called `fsync`. The mtime was then the present.

## Cause

The node hears of a store only at its write-back, and stamps the file then.

## Fix

A change of the mtime first has the file's pages written back and dropped (`setattr`, in `fuse/src/calls/attributes.rs`). The kernel holds up write-backs only for a truncate, and the node holds no lock while it waits.

## Test

`exactness::mappings::the_write_back_of_a_store_undoes_no_time_that_was_set_after_it`.

## Cost

After `utimes` or `touch` of a file that is mapped on that node, and open for reading and writing, its pages are read again.
