# A lease is believed after a pause that the clock did not see

**Open.**

## How it showed

`docs/recovery.md` listed it as a limit. The test stops a node with its clock, lets another append, and gets the old size from the first when it wakes.

## Cause

A lease is counted on the node's own clock. The node learns otherwise only from its next heartbeat.

## What was tried

A node that answers from a cache without asking anybody has only its clock to tell a pause by, so no lease can be right here. The alternative is a heartbeat between the start of each call and its answer, and no validity for the kernel. That has not been built.

## Test

`a_node_whose_clock_stood_still_in_a_pause_gives_no_stale_answer`, in `crates/fs/tests/fs/open_bugs.rs`, is expected to fail.
