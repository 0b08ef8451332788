# A write waits for the fence of a silent reader

## How it showed

The [check of the promises](promise-check-d7d919c.md) saw a write take 3 s beside a paused node that had only read the file. [F10](../docs/promises.md) says about 0.7 s,
though the table in [recovery.md](../docs/recovery.md) that it sums up has always left out changes of bytes and size.

## Cause

A lease ends the kernel's names and attributes, but not its pages. So a change of contents does not [pass over a void node](void-leases.md).

## What was tried

Nothing yet. The watchdog now drops a silent node's pages, but others cannot know that it has. Going ahead would trade this wait for stale bytes.

## Test

`a_write_waits_for_a_paused_reader_no_longer_than_a_chmod_does`, in `crates/cli/tests/open_bugs.rs`, is expected to fail.
