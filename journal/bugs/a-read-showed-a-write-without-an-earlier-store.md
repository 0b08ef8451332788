# A read showed a write without the store that had come before it

## How it showed

Found by the simulator: seed 61068194 of `--syscalls`, on `e2fdc14`. One thread stored to a mapping, and then extended the file by a `write`. Another's `read`, which had begun before both, returned the new
bytes at the end, and the old ones where the store was. Nothing was lost, and the next read showed both.

## Cause

A read has the dirty pages of its range written back, and then asks the file system (`Adapter::read`). Nothing keeps pages from being filled in between. A write to other pages leaves them where they are.

## Fix

The node counts the changes of a file that begin while it may have dirty pages. If one has begun during a read, that is made once more, with its pages written back and fills held off, as for a write.

## Test

`exactness::mappings::a_read_that_shows_a_write_shows_the_store_that_came_before_it`.

## Cost

Such a read takes twice as long, and its second try keeps out writes and faults. It takes a file that is open for reading and writing, has pages, and is changed on the same node just then.
