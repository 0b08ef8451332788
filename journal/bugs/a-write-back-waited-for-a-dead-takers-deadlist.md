# A write-back waited for a dead taker's deadlist

**Found** by the simulator's short campaign with snapshots, when other changes had shifted its seeds. Only test builds can turn snapshots on.

## How it showed

A buffered write returned, its node was killed 1.4 s later, and the write was gone. No `close` or sync had covered it, but such a write is to be durable within a second.

## Cause

The taker of the first snapshot makes the deadlists of all slots, and holds their locks by birth. It lost its power 5 ms after that snapshot. A write-back of a file that a snapshot has needs its node's deadlist,
and asked for it only in its commit, long after the write had returned. So it waited for the taker's replay, which took 2.3 s.

## Fix

Each member fetches its deadlist's lock when it prepares for a snapshot. A write whose write-back will need the deadlist fetches it before it returns, which covers a node that has joined since. That write waits for the replay instead.

## What is left

Another node can still take that lock in the 0.4 s before the write-back, and die with it: a reader of all deadlists, or a node whose slot shares one after a growth. That is by reading, and has not been seen.

## Test

`a_buffered_write_is_durable_within_a_second_though_the_first_taker_is_silent`, in `crates/fs/tests/fs/past/crashes.rs`.
