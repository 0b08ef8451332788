# A node aborted when it could not write its log

**Fixed.**

## How it showed

Found by an independent tester. The file system with the logs was full, and he killed one node of four. The other three aborted as they logged that.

## Cause

The logger reported a failed write with `eprintln!`, which panics if it fails too. A panic ends the node.

## Fix

A line that cannot be written is dropped. The same goes for the last words of every command, and for what `up` and `fsck` say while they work.

## Test

`a_node_that_cannot_write_its_log_serves_and_recovers_another`, in `cli/tests/mounting.rs`.
