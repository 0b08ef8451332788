# A garbled read made a repair say that the volume was mounted

## How it showed

Found by an independent tester, in reading. With a damaged view and a path that garbled some reads, `fsck --repair` said that a node still wrote its heartbeat, though none was mounted. Nothing was changed.

## Cause

With no view to go by, a tool reads all heartbeats twice, some seconds apart, and takes any difference for a sign of life. It cannot go by their checksums, since they too may be damaged.

## Fix

Each time, it reads every sector until that has given the same twice in a row (`cluster/src/mounted.rs`). After 16 reads the last counts, so a doubt still ends in a refusal.

## Test

`a_garbled_read_of_the_heartbeats_is_not_taken_for_a_node_that_lives`, in `fsck/tests/damage/read_errors.rs`.

## Cost

That check reads its sectors twice, or more often.
