# A node hung as it left, and others with it

## How it showed

On a full volume, SIGTERM to a directory's owner never ended it. It was not fenced either, and calls on other nodes that needed space
waited for good. With a low `--unmap-rate` a node took minutes to leave, and said nothing.

## Cause

A leave waits for the background work that holds a *turn*. But it also ended the search for space at once. A forwarded call that waited for space
was told that the node had stopped, and parked with its turn. Any holder of a turn could also wait for a lock whose holder waited for
a round, in which the leaving node no longer answered. The pacing of UNMAP slept with a turn in hand.

## Fix

- A node leaves in two stages. It goes on finding space, for itself and in others' rounds, until all other work has ended.
- There is one way to park, `fall_silent`, and it stops a node that is not stopping anyway. A leave does not wait on a node that has stopped.
- A leave that makes no headway for 30 s stops the node, and the others recover it. Time spent waiting for the disk, or with a silent member, does not count.
- The pacing of UNMAP ends when the leave begins.

## Test

The last four tests in `fs/tests/fs/full_volume.rs`. In each famine of the simulator a node leaves.

## Cost

A node that is stopped so loses the writes that it had not yet synced, as in a crash. A growth that takes longer than 30 s is cut short by a leave, and must be run again.
