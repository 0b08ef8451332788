# A lone node lost its locks when it was taken over under another name

Found by [a tester (a model)](../checks/upgrades-and-tools-at-0ffce882.md#finds). Calls waited for 10 s, and the holders of locks were killed.

## Cause

The mark that keeps newcomers out is a hash of the name, so the successor waited out its own. It then took a fresh slot, which counted as if another node had come in between.

## Fix

The node of an upgrade knows its predecessor from the tables. It reads that one's name from its slot, unless the slot has had another tenant, and goes by both names (`cluster/src/membership/succession.rs`).

## Test

`a_lone_node_is_taken_over_under_another_name_and_keeps_its_locks`.

## Cost

One read of a sector in each upgrade.
