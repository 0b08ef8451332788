# A running program got another build's bytes

## How it showed

A tester (a model) [killed a node, or cut it off for 1 s](../checks/a-record-of-requests-at-0ffce882.md#finds), while another ran `cp -p` over a program that was running there. The new build had the same `mtime`.
The process went on, and loaded the new pages into its old image. With another `mtime` it died, for a fault that should cost no job.

## Cause

The successor told a write by the `mtime`, which a user can set. And nothing was retained for a running program, so the writer got in at once.

## Fix

- **The record of a running program has the version of its contents,** which nobody can set. That ends the task which looked at each program's `mtime` four times a second.
- A running program is pinned as a followed file. An open for writing waits while a node with that pin is retained, and then asks again.
- The successor counts the descriptor first, and then asks for writers. One that has opened the file and has yet to write would pass any comparison.
- A trustee now asks itself too. In a cluster of two it is the only one, and let its own writers in.

The version has a table of its own. The word with the `mtime` stays, since a reload to an older release would otherwise fail every program.

## Cost

One pin for each program that runs for over 0.1 s, out of the 4,096. An open for writing of an executable that a dead node followed now waits, where only the write did.
At first that held for empty files too. So a rival could not even open a lock file that Python had made with its default mode, which `rejoining::locks` caught. Nothing runs from an empty file, so those are let through.

## What is left

A program in its first 0.2 s has no pin, and fails if a writer comes. A record that 0.2.0 has left has no version, so that one takeover still goes by the `mtime`. After a reload the trustees have kept writers out, so it matters only if that node was killed.

## Test

`tests/rejoining/programs.rs`. `a_running_program_that_was_touched_outlives_its_node` no longer waits for the node to notice the `touch`.
