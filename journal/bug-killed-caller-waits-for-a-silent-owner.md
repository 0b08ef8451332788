# A killed caller waits for a silent owner

This is open.

## How it showed

A job is killed while its `create`, `link`, `unlink` or `rename` is with a directory's owner that is paused or unreachable. It should end within a second.
It ends when that node answers or is fenced. While the disk is away nobody is fenced, so it then waits for either to come back.

## Cause

The request may already be in the owner's socket, or past its last check. To let the caller go would bring back
[a change that lands after its successor's](bug-killed-call-took-effect-late.md), which loses data.

## What was tried

A deadline of under a second in each request. The owner cannot tell how long a request was on its way, and may be paused between its look at
the clock and its commit. Only the owner's word or its fence settles the matter, and a fence after one second would evict healthy nodes.

## Test

`a_killed_caller_ends_within_a_second_though_the_owner_is_paused`, in `crates/fs/tests/fs/owners/killing.rs`, is expected to fail.
