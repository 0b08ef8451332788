# A seek on a node that was leaving found an end at 2^62

**Open for a node that is killed.**

## How it showed

In the check of the promises, `lseek(SEEK_END)` once returned 2^62 on a node that had just been sent `SIGTERM`. In 20 aimed leaves, 4 of 120 seekers saw it. No data was lost: a write there gets `ENOTCONN`.

## Cause

A node that leaves [raises the sizes of its open files](bug-old-end-shows-after-a-leave.md), so that `sendfile` finds no old end. It did so as soon as its last reply had been sent. But a seek reads the kernel's size only when its thread next runs.

## Fix

The node first waits for the seeks that it has answered, as it does before any other raise that they must not see.

## What is left

An independent tester of the promises saw the same as a node was killed, and then in 5 of 47 kills beside seekers on a busy processor. There it is the watchdog that raises the sizes, and it knows of no seek.
The node could tell it on their shared board until when a seek may run, as it does for other callers. That would leave `sendfile` the old end for as long. It has not been tried.

## Test

`while_a_node_leaves_no_seek_finds_the_size_that_hides_the_end`, in `crates/cli/tests/stale_pages.rs`. Without the fix it failed in 2 of 3 runs.
[seek_as_its_node_is_killed.py](../tests/known-bugs/bytes/seek_as_its_node_is_killed.py) is expected to fail.
