# `sendfile` finds a file's old end after its node has left

**Open.**

## How it showed

A job follows a log by `sendfile` or `splice`, and its node gets `SIGTERM`. Other nodes append. The job is told for ever that there is nothing more, where `read` fails (B9, F3).
The [check of the promises](../tests/promises) shows it with `--jobs logs --faults restart`. It is what is left of [the silent node's pages](bug-a-silent-nodes-pages-stayed.md).

## Cause

At the old end the kernel sends no request. The watchdog makes it ask, by raising the size of every file on its board. But a node that leaves closes its files first, which takes them off the board.

## What was tried

Nothing yet.

## Test

`tests/known-bugs/bytes/old_end_after_leave.py` is expected to fail. It passes if the node is killed.
