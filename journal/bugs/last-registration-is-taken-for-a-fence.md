# A node that lost its last registration stopped, and said that it had been fenced

## How it showed

A node's cable to one controller was out for 4 s, so it drained that path and gave up its registration there. The other controller then restarted and forgot its registrations.

## Cause

Only an older registration could prove that a node had not been fenced.

## Fix

A fencer writes its note in the control sector before it touches the key. So a path registers as a candidate, and takes the key if it *then* finds no note. A fence that begins later finds the candidate.
This is used only by a node that was short of a path: if every path had a registration and none has now, that is a preemption.

The model had never lost a registration. Once it did, it showed that a path which was admitted after the note could drain another and hide a held write from the fencer. A path now drains nothing until it is vetted.

## Test

`cluster/tests/simulated/failovers.rs`: `a_node_that_loses_its_last_registration_goes_on`, and the one after it. `tools/models/check-paths` with `-DSLOT`.

## Cost

A PREEMPT that an administrator sends by hand no longer stops a node that is short of a path. Nothing is replayed on the strength of one.
