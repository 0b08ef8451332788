# A node that got no group of fanotify served without its read gate

**Fixed** for new mounts. A second reader (a model) had [listed it as open](../checks/second-reading-of-the-last-rows.md), and a tester (a model) met it when the tests ran out of groups.

## How it showed

Root has 128 groups on a machine. A node that found none mounted with a warning. While it was paused or away, `sendfile`, `copy_file_range` and asynchronous reads found old bytes and old ends.

## Fix

A node takes its group before it joins (`mount/src/fanotify.rs`). It waits 20 s for one, since nodes that leave give theirs back, and is then refused. `--allow-no-read-gate` mounts as before.

`up`, `measure` and `torture` give that option if their nodes would take over three quarters of the groups, since they could not start otherwise. `up` says so. It is a compromise: such a trial can still give those answers.

A gate cannot be put on later, since newer kernels exempt the files that are open already. So a successor on a mount without one goes on, and raises an alert.

| Option | Why not |
|---|---|
| One group for all nodes of a machine | To shut a gate is to flush a group's marks, so one node's lapse would hold up the reads of all. |
| Have the package raise the limit | A mount may need no setting of the whole machine, and the limit would only move. |
| Kill whoever has a file open when the lease ends | Leases lapse often on just such crowded machines. |

## Cost

A script that starts over a hundred nodes on one machine by `allmend mount` must raise `fs.fanotify.max_user_groups`, or give the option.

## Test

`nor_while_all_groups_of_fanotify_are_in_use` and `it_mounts_with_its_gate_once_a_group_is_free`, in `tests/coherence/stale_pages.rs`. Both fail without the fix. `nor_on_a_node_that_has_no_read_gate` now gives the option, and checks what it did.
