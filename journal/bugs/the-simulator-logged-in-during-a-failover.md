# The simulator logged in while both controllers were away

## How it showed
Seed 70079172 of `--syscalls`, on `548bb41`: the login for the final `fsck` failed. So did about six seeds in a million.

## Cause
A fault of the simulator. A failover may outlast the other faults, and two can overlap. No login can succeed then.

## Fix
A login that fails while a failover is under way is made again once the controllers are back, and must then succeed. The faults are as they were, so `fsck` still meets failovers.

## Test
That seed passes on `548bb41` with only this change.
