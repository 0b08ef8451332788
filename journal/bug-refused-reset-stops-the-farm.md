# On an array that refuses resets, a failover or a quick remount stops the farm for 3 minutes

## How it showed

With LOGICAL UNIT RESET refused, a controller died and forgot its registrations, or a node was mounted again while the array held one of its writes. Healthy nodes then waited for 180 s.

## Cause

When no preemption proves that a lost path's writes have ended, a reset is the only other proof. Without it there is only `--disk-command-timeout`, and safety rests on that bound.

## What was tried

Nothing has been built. A login under the lost path's own name is a proof too, and a fencer now [makes one](bug-write-on-the-wire-outlives-the-fence.md). But a second fencer comes when the name is no longer listed,
and a dead controller takes no login. The names would have to be kept in the slot, which would mend only the remount.

## Test

`tests/known-bugs/hangs/refused_reset.py`, which is expected to fail.
