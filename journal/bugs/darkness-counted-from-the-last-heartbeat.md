# A machine counted as dark for the time in which it had talked

## How it showed

Seed 3020 of the simulator, at `503a87a6`. The disk held a node's login for 1.6 s. After 1.1 s of that, in which it answered its peers, a partition began. It was fenced 0.55 s later.

## Cause

A machine that takes no connection, and is waited for, gets 1.5 s. That counted from its last heartbeat. But a node that talks is only having trouble with the disk, and has 6 s for that.

## Fix

Those 1.5 s count from when the guardian last heard it, less two heartbeats (`detection/verdict.rs`).

## Test

`slowness::a_machine_that_talked_without_the_disk_is_dark_only_from_when_it_fell_silent`. The seed takes another course on today's code.

## Cost

A machine that loses the disk and then its power is fenced up to 1.3 s later.
