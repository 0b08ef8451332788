# A call that had failed with its mount took effect afterwards

## How it showed

A `mv` waited at a directory's owner for a paused node. Its own node was killed, or got `umount -f`, so it failed and exited. Its successor on another node saved
and synced the target. The owner then made the rename, which replaced that file. Both ways lost it in 3 of 3 tries.

## Cause

[A killed caller](killed-call-took-effect-late.md) is kept until its change is made or withdrawn. But when the connection ends, the kernel lets every caller go by itself.
An owner went on serving a dead node until it had heard of that, which across a cut takes until one of the two is fenced.

## Fix

An owner commits only if, with all its locks held, it knows that the caller is still waiting (`names/owner/errand.rs`). Nobody sees the old state after that.

- For a forwarded call it asks, and the asker looks at its kernel's connection before it says yes. Only such a call could take a successor's file.
- An update brings back a reading of the owner's clock, and needs no asking for 0.4 s from that. If the asker's node is killed, its watchdog fails no call for as long.
- Nothing can keep a caller after `umount -f` (`fuse_abort_conn` asks nobody), after a loss of power, or without a watchdog. So the owner also asks if anybody has looked up one of the update's names since that reading,
  or listed the directory (`names/shown.rs`). If nobody has, nobody can tell the change from one that was made while its caller still waited.

- A `stat` of the directory counts as a look at all its names, and so do attributes that the owner's kernel has cached. Every walk through the directory sends the same request, so in a hot
  directory the node first looks whether its caller is only checking (`calls/checks.rs`). A check gets the permissions that the node already has, and the owner hears nothing. In doubt it is a `stat`.

## What was tried

At first no `stat` counted, so a directory's times and count of links could change 0.4 s late. Six nodes each made, renamed and looked at 400 files in one directory, three times, in development builds
on four cores of a busy machine. The last column is from one run of `hotdir` on eight nodes.

| | Files a second | Nodes' processor time for each | Messages an operation |
|---|---|---|--:|
| No `stat` counts | 523 to 647 | 1.95 to 2.09 ms | 7.6 |
| Every `GETATTR` counts ("Count every stat of an owned directory as a look at its names") | 476 to 532 | 2.54 to 2.70 ms | 8.5 |
| **Only a true `stat` counts** | 570 to 760 | 2.53 to 2.65 ms | 4.9 |

So the look is quicker than the question that it spares, but takes more of the processor. `hotdir` on twelve nodes was too noisy to rank them: 845 and 1,379 operations a second before, 642 and 890 after.
A node that cannot read its callers' stacks gets the middle row.

To confirm every update closes that too, and was built. But a directory that all nodes create in then stays locked for a round trip each time, and for 0.2 s whenever one of them dies.
In the simulator, 16 nodes that published into one directory then took over three times as long as two.

## Test

`a_call_that_a_forced_unmount_has_failed_changes_nothing_afterwards` and `a_killed_nodes_call_does_not_fail_while_a_directorys_owner_may_act_on_it`, in `tests/recovery/killing.rs`.
`crates/fs/tests/fs/owners/killing.rs` has askers that hang up, lose power and lose their mounts. There `no_name_appears_just_after_its_asker_has_lost_power` and `no_directory_gets_a_new_time_just_after_an_asker_has_lost_power` are for the looks.

## Cost

The protocol's version 6 adds the confirmation and the reading; between a node of version 5 and any other, the bug remains. A forwarded call takes one more round trip, with its directories locked, and so does an update that a listing or a lookup has overtaken.
An asker that falls silent just then holds them up for 0.2 s. After a kill, calls on the dead mount may fail 0.4 s later than they did.
