# A running program was kept from writers on its own node only

Open for a writer that was there first, and for leases.

## How it showed

`cp` on one node overwrote a program that was running on another, where ext4 says `ETXTBSY`.

## Cause

The kernel counts writers and runners on its own inode, and FUSE has no request for a lease.

## Fix

An `OPEN` for `execve` is marked, so each node knows what it runs. Whoever opens a file with an execute bit for writing, or truncates it by name, takes its lock
exclusively and asks the nodes that have it open (`fs/src/data/running.rs`).

## What was tried

The other direction has not been built. Only the exclusive lock shows who has a file open, so every start of a renderer would take its pages from all the nodes that run it, and wait for any that is silent.
A mark on the inode would avoid that, and change the format. A program whose execute bits are cleared while it runs is not guarded either.

`fcntl(F_SETLEASE)` goes to `generic_setlease`, and sends no request.

## Test

`a_running_program_is_kept_from_writers_on_every_node_until_it_ends`, in `crates/cli/tests/sharing.rs`.
For the rest, `a_program_that_another_node_has_open_for_writing_does_not_start`, in `open_bugs.rs`.

## Cost

A new message, in version 6 of the protocol. To open an executable file for writing waits for every node that has it open, and for a silent one until that is fenced.
