# Calls waited for a silent node that had owned the directory long ago

## How it showed

A node had sent one create to a directory's owner. Ten seconds later another node took the directory, and the former owner was paused. The first node's next `open` there waited for it to wake.

## Cause

A route to an owner was kept until that owner said that it was one no longer.

## Fix

A route is followed only if its owner has answered within 1.5 s. The check that runs in the background used to count as an answer as soon as it was sent, and no longer does.
A question that has waited 250 ms asks the lock manager again who the owner is, so a route that has only just gone stale costs no more than that.

A change cannot be taken back once it is sent. But the kernel looks a name up just before it changes it, and that lookup mends the route.

## Test

The two tests of a former owner in `fs/tests/fs/owners/bystanders.rs`.

## Cost

One request to the lock manager at a node's first call in an owned directory after 1.5 s without an answer.
