# A running program is kept from writers on its own node only

**Open.**

## How it showed

`docs/semantics.md` listed it as something that FUSE cannot give.

## Cause

The kernel counts writers and runners on its own inode, and FUSE has no request for a lease.

## What was tried

Nothing yet. An `OPEN` for `execve` is marked, so the node could hold a cluster lock for it, which every open for writing would have to try.

## Test

`a_running_program_is_kept_from_writers_on_every_node`, in `crates/cli/tests/open_bugs.rs`, is expected to fail.
