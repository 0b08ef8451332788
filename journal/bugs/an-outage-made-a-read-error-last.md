# An outage made a passing read error count as a lasting one

## How it showed

A sector failed reads for a second or two, the disk stalled for a minute, and the sector failed for two seconds more. Calls got `EIO`, or the nodes stopped as if they had been
unable to read it all that time.

## Cause

The 10, 30 and 45 s for which a sector, a recovery or a takeover is tried were measured from the first try. A command simply waits out an outage, so that time counted too.

## Fix

All those limits go by `Patience` (`cluster/src/read_errors.rs`), which counts no one try for more than a third of the limit.

## Test

`an_outage_does_not_make_a_passing_read_error_a_lasting_one`, for 19 kinds of sector.

## Cost

A disk that is slow to fail a read is asked three times at least. Three outages within one spell of errors still use up the time.
