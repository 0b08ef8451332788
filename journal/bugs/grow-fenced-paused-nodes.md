# `allmend grow` fenced nodes that had been given longer

## How it showed

Found by an independent tester of the operator's tools. Nodes with `--fence-after 60s` were paused for 8 s, and `grow` fenced them after 3 s. Run behind a firewall, it joined, caused a survey of the network, and was fenced itself.

## Cause

Whenever it could reach no node, it mounted the volume with the default timeouts.

## Fix

It mounts only if no node lives, by the rule of `fsck` and `mkfs`: a silent node gets the time that it was mounted with. If one wakes meanwhile, that one is asked. If one beats and cannot be reached, `grow` says so and changes nothing.

## Test

`an_order_waits_for_a_paused_node_as_long_as_that_was_mounted_with` and `an_order_that_reaches_nobody_leaves_the_work_to_its_caller_only_once_all_are_dead`, in `crates/fs/tests/fs/growth.rs`.

## Cost

If all nodes have died with the volume mounted, `grow` takes 4 s longer.
