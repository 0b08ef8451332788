# `sendfile` starves on a file to which other nodes keep appending

**Open.** It came with [the rules for a file's size](bug-reads-gave-zeros-past-the-end.md), and is less bad than the zeros that those ended.

## How it showed

Three nodes each appended to a log every 2 ms, and a fourth followed it by `sendfile`. On a loaded machine the follower made 16 to 24 calls in 6 s, where `548bb41` made 1,407.

## Cause

By reading: `Adapter::fill` answers only if the kernel's size is the file's. It does not keep the file's lock while it raises the size, so the file has often grown again by its next try.

## What was tried

Nothing yet. A later try could keep the lock until the size has been raised. That must not wait for anything that a recall of the lock holds.

## Test

`sendfile_keeps_up_with_a_log_to_which_other_nodes_append`, in `crates/cli/tests/open_bugs.rs`, is expected to fail.
