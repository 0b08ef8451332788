# A second of read errors on the table of bad sectors stopped every node

## How it showed

The table was empty and had never been written. Its sector failed reads for a second while a node left, and the other two stopped.

## Cause

Every node reads the table after a change of view. One read error counted as damage, which failed the journal.

## Fix

The read is tried for 45 s, and reads and writes wait meanwhile. After that the node stops, and names the sector: to go by an old table could give old bytes.

## Test

`a_passing_read_error_during_a_recovery_costs_nothing`, and its siblings in `fs/tests/fs/read_errors.rs`, which try every kind of sector.
