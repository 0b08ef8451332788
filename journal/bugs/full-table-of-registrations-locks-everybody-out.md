# After a blackout with a full table of registrations, nothing could mount

## How it showed

Every node died while the array had no room for another registration. `mount`, `fsck` and `fence` then failed for good.

## Cause

Only a registrant can preempt, and only the dead had registrations.

## Fix

A newcomer that is refused for want of room looks for a tenant that neither beats nor answers. It logs in under the name and ISID of one of that node's paths, which READ FULL STATUS gives, and unregisters it
(`cluster/src/full_table.rs`). The login ends that path's commands, so the fence that follows misses nothing.

Never taking the last place was the other choice. But no array says how many places it has, and the newcomer that used the spare one could die too.

An array that forbids such a login still needs its administrator. So does a table that is filled by keys without slots.

## Test

`cluster/tests/simulated/failovers.rs`: `a_farm_that_dies_with_a_full_table_of_registrations_can_mount_again`.

## Cost

With a full table, such a mount takes 1 to 5 s longer.
