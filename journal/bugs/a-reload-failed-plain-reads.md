# A reload failed plain reads of a growing file

**Fixed.** A tester (a model) found it at `0ffce882`, which was never released.

## How it showed

A job followed a log that another node appended to. Its `read` said `EPERM`, with no fault:

- in the reload of the last node of `13624fb9` in a cluster, 3 of 3 times;
- when three nodes of four were reloaded at once, 3 of 5 times.

## Cause

A successor [fails the waiting reads](a-false-end-between-two-nodes.md) of a file that has grown, unless every extender has provably waited for it. It asks the others whether a node has gone since its predecessor did, and twice took "cannot say" or "yes" for a loss where there was none.

1. An old node leaves no name in the tables, so no witness could say when it had gone. While another old node was left, that one's answer hid this.
2. A node that left counted like one that died, since it takes its memory of killed extenders along.

## Fix

1. A predecessor of an older release is believed as it was then, as such a witness already is. The others' killed extenders still count.
2. A node leaves only when the waits of its killed extenders have ended. By then each successor has asked it, or has been too late by its own clock. So a leave no longer counts. If a witness leaves during the question, all are asked again.

To have the leaver tell all members of those files would have needed a new message, and a rule for members that join meanwhile.

## Cost

An unmount waits for a silent node that has a file open which a killed job has just extended, or for that node's successor.

## Test

`a_read_that_waits_for_the_reload_of_the_last_old_node_goes_on_though_its_file_grows` in `tests/rejoining/rolling.rs`, and `a_read_goes_on_after_an_upgrade_during_which_its_file_has_grown_and_a_bystander_has_left` in `ends.rs`.
