# A command that took over 30 s was aborted and sent again for ever

## How it showed

An UNMAP took the disk 35 s. It never ended, and its node could not leave.

## Cause

After 30 s a command counted as lost. The new login aborted it, and the next attempt had 30 s again.

## Fix

Each attempt that is given up doubles the time of the next. A command that really is lost is still found after 30 s.

## Test

`disk/tests/failover.rs`: `a_command_that_takes_minutes_ends`.
