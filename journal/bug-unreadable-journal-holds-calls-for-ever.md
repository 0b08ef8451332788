# A journal that cannot be replayed holds calls for ever

**Open.**

## How it showed

`docs/recovery.md` listed it as a limit, against the promise that no survivor hangs.

## Cause

The dead node's locks are withheld until its journal is replayed, and the replay is tried for ever.

## What was tried

No right answer can be given, since confirmed changes lie in the unread sectors. The calls could fail with `EIO` after some time, which would fail jobs that a passing fault only delays today. That has not been built.

## Test

`a_call_ends_though_a_dead_nodes_journal_cannot_be_read`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
