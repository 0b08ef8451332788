# A successor served a disk that had been put back to a snapshot

Found by a review.

## How it showed

By reading. Jobs would go on as if their confirmed work were there.

## Cause

A node stops when it finds its heartbeat gone back, but its successor did not know that heartbeat.

## Fix

The tables keep the last heartbeat that the disk has confirmed. A successor ends the mount if that node's sector has an earlier count, or its slot an earlier generation.
As for [a live node](a-disk-was-put-back-under-a-live-node.md), a snapshot that has the last heartbeat and [the last commit](a-disk-was-put-back-under-a-live-node.md#what-a-successor-knows-of-it) is not noticed. Nor is one whose slot another node has taken since.

## Test

`no_successor_serves_a_disk_that_has_been_put_back`.
