# A seek on a node that was leaving found an end at 2^62

**Fixed.**

## How it showed

In the check of the promises, `lseek(SEEK_END)` once returned 2^62 on a node that had just been sent `SIGTERM`. In 20 aimed leaves, 4 of 120 seekers saw it. No data was lost: a write there gets `ENOTCONN`.

## Cause

A node that leaves [raises the sizes of its open files](bug-old-end-shows-after-a-leave.md), so that `sendfile` finds no old end. It did so as soon as its last reply had been sent. But a seek reads the kernel's size only when its thread next runs.

## Fix

The node first waits for the seeks that it has answered, as it does before any other raise that they must not see.

## Test

`while_a_node_leaves_no_seek_finds_the_size_that_hides_the_end`, in `crates/cli/tests/stale_pages.rs`. Without the fix it failed in 2 of 3 runs.
