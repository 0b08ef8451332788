# A simulated call returned after its node had been killed

**Fixed,** in the simulator. No node did anything wrong.

## How it showed

One seed in 2,500 failed with "the session with the disk is closed", for a read of several extents, at the instant of a kill at the failpoint `fs.read.arrived`.

## Cause

A kill drops every other task of the host at once, and with them the commands in flight. The task that met the failpoint is never polled again, but its present poll goes on.
That poll was in a join of one read for each extent. The next branch found its command dropped, and the join returned that error.

## Fix

A client records no answer that comes once its host has ended. No real process could have given one.

## Test

The campaigns. Seed 7101336 showed it when it was fixed.
