# A load driver that had stalled took the others for dead

**Fixed.** It was a fault of the load driver, and not of the file system.

## How it showed

`no_machine_audits_while_another_still_writes` failed when its process was stopped for 3 s: one driver began its audit while the other was still at work.

## Cause

A driver counted as silent once it had not been heard for 2 s by the clock, even if nobody had listened in that time.

## Fix

Only the time in which the driver has listened counts, and of a gap in that no more than one heartbeat.

## Test

`a_driver_that_has_stalled_takes_no_other_for_silent_until_it_has_listened`, in `tools/bench/src/news.rs`.
