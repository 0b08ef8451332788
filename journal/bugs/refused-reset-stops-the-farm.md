# On an array that refuses resets, a failover or a quick remount stopped the farm for 3 minutes

**Both are fixed. The wait remains if a fencer dies too.**

## How it showed

With LOGICAL UNIT RESET refused, a controller died and forgot its registrations, or a node was mounted again while the array held one of its writes. Healthy nodes then waited for 180 s.

## Cause

When no preemption proves that a lost path's writes have ended, a reset was the only other proof. Without it there is only `--disk-command-timeout`, and safety rests on that bound.

## Fix

Each case has a proof of its own, and no bound is shortened.

- **The failover.** A drain that finds the lost path's key gone could not tell whether a fencer had taken it, and was still waiting for its writes. But a fencer leaves a note first. So if the reset is refused, the node reads its
  control sector. With no note there, the array has lost the registration, and that path's commands with it (`iscsi/src/registrar.rs`, and `tools/models/paths.pml` with `-DSLOT`).
- **The remount.** The second fencer gave up on the first after 1 s and preempted too, which spoilt the first one's proof. If no key is left to take, it now sends nothing and spoils nothing. It waits for the reset or for
  the first one's record, whichever comes first (`cluster/src/fence.rs`).

## What is left

The 3 minutes remain when a fencer dies or loses its connection between its note and its record, and when the dead had no slot, as a mount that was replaying its old journal, or a tool. A login under each of the victim's
names would be a proof there too. But the array lists those names only while the key stands, so they would have to be kept on the volume.

## Test

`cluster/tests/simulated/failovers.rs`: the two tests that end in `on_an_array_that_refuses_resets`. `nor_does_it_wait_much_longer_than_that_write_takes` shows what is left, and is expected to fail.

## Cost

On such an array, a bare PREEMPT by hand in the midst of a drain is taken for a lost registration. Fence with `allmend fence`.

## Since then

`mkfs` [refuses](../decisions/proving-a-fence.md#the-trial) an array that refuses resets. So does a fresh mount. All of the above stays for running and read-only ones.
