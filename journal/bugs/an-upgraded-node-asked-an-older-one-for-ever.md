# In a rolling upgrade, a `chown` or an `open` waited for an older node for ever

## How it showed

Found by an independent tester of the operator's tools. Nineteen nodes ran an earlier release. On the twentieth, a `chown`, or an `open` of a script for writing, never returned if one of them had the file open.
The `open` held the file's lock, so reads hung on every node.

## Cause

Two nodes learn each other's version when they first connect, and most pairs of a large cluster connect only for their first message. Until then callers took a peer for the newest release.
So a question went to a node that does not know its channel, and keeps it unanswered.

## Fix

A question that a later version has added is asked by `ask_since` (`fs/src/peers.rs`), which gives up when the peer proves older. A withdrawal still waits, since there no answer must not count as one.

## Test

`a_call_does_not_wait_for_an_older_node_whose_version_was_not_yet_known`, in `fs/tests/fs/upgrades.rs`.
