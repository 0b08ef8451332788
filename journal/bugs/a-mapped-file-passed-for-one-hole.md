# `tar --sparse` archived zeros for a file that had just been filled through a mapping

## How it showed

Found by an independent tester of what programs see. A job gave a new file its size, mapped it and filled it. Within the next 0.3 s, `tar --sparse` on that node stored only zeros, without an error.

## Cause

`st_blocks` was 0 until the pages were written back, and `tar` takes such a file for one hole without reading it.

## Fix

A file that is not empty has at least one block while its node may have dirty pages of it (`Fs::attr`). `SEEK_HOLE` and `read` then write those back, which stamps the file, so `tar` may say that it has changed.
The kernel keeps no attributes of a file that is all hole, since a fault and a store could follow within their timeout.

## Test

`a_file_that_was_filled_through_a_mapping_does_not_pass_for_one_hole`, in `tests/exactness/saving.rs`.

## Cost

Each `stat` of a file that is all hole is a request. Such a file shows one block while it is open for reading and writing and has pages, even clean ones.
