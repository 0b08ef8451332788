# `sendfile` finds a file's old end after its node has left

## How it showed

A job follows a log by `sendfile` or `splice`, and its node gets `SIGTERM`. Other nodes append. The job is told for ever that there is nothing more, where `read` fails (B9, F3).
The [check of the promises](../../tests/promises) shows it with `--jobs logs --faults restart`. It is what is left of [the silent node's pages](a-silent-nodes-pages-stayed.md).

## Cause

At the old end the kernel sends no request. The watchdog makes it ask, by raising the size of every file on its board. But a node that leaves closes its files first, which takes them off the board.

## Fix

The files stay on the board. That left half a second between their close and the exit, so the node now raises the sizes itself before it closes them.

## Test

`after_a_node_has_left_sendfile_fails_and_finds_no_old_end` and `while_a_node_leaves_sendfile_finds_no_old_end`, in `tests/coherence/stale_pages.rs`.
