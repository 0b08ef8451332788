# Failovers cost the reservation

**Fixed, unless every controller forgets its registrations within 2 s, or while nothing is mounted.** Found by the simulator: seeds 8002973 and 9019876 of `da52e03c`.

## How it showed

Controllers died and forgot their registrations, though never all of them. The reservation was gone, so every node stopped until `fsck`.

## Cause

The reservation goes with the last registration. The sentinel was registered only on the paths that `mkfs` had used, and nodes too use only some controllers. In both seeds no key was on controller 0, which never forgot anything.
A sentinel that was lost came back only when a node left.

## Fix

`mkfs` registers the sentinel at every controller, and the first member does so every 2 s wherever it is missing (`iscsi/src/sentinel.rs`). That takes a session of its own, which never writes. It has the sentinel's name
and not the member's, since a disk that goes by names would otherwise let that member write after its fence.

Only one member does it. If each mount did, a farm that starts together would fill the array's table.

That was not enough for the test. A node that had no path to some controller, and lost its last registration, took that for a preemption. It now [asks its slot](last-registration-is-taken-for-a-fence.md), like one whose path is down.

## Test

`it_also_outlasts_controllers_that_lose_their_registrations_in_turn_under_a_node_with_one_path`, in `cluster/tests/simulated/failovers.rs`.

## Cost

A registration for each controller beyond the second. With several controllers, one member sends one or two more commands every 2 s.
A PREEMPT by hand no longer stops a node that uses only some of the controllers: use `allmend fence`.

## The sentinel took a node's place

Found by a tester (a model), and caused by this fix. With four controllers and a table without slack, the sentinel took the registrations of a node that was restarting, which then could not mount.
A node that finds no room and nobody dead now takes back all but two. Test: `the_sentinel_gives_a_node_the_registrations_that_it_can_do_without`.
