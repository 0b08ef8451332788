# A mapping kept a write that the disk had refused

## How it showed

A tester (a model) used up the spare sectors, wrote to an unwritable block, and loaded it through a mapping. `fsync` failed and `read` gave the old bytes, but the mapping kept the new.

## Cause

The loss touches the inode, which makes other nodes drop their pages. Nothing dropped the writer's own.

## Fix

They are dropped, and the `fsync` or `close` that reports the loss waits for that.

## Test

`exactness::mappings::a_mapping_does_not_go_on_showing_a_write_that_the_disk_has_refused`.
