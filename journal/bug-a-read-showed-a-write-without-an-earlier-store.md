# A read showed a write without the store that had come before it

Open.

## How it showed

Found by the simulator: seed 61068194 of `--syscalls`, on `e2fdc14`. One thread stored to a mapping, and then extended the file by a `write`. Another's `read`, which had begun before both, returned the new
bytes at the end, and the old ones where the store was. Nothing was lost, and the next read showed both.

## Cause

A read has the dirty pages of its range written back, and then asks the file system (`Adapter::read`). Nothing keeps pages from being filled in between. A write to other pages leaves them where they are.

## What was tried

Counting the changes that begin while a file may have dirty pages, and reading again with fills held off if one has begun during the read. On `e2fdc14` that mends the seed. It has yet to be brought in.

## Test

`exactness::mappings::a_read_that_shows_a_write_shows_the_store_that_came_before_it` is expected to fail.
