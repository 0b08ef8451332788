# A reset hung LIO of Linux 6.1

**Nodes no longer send the needless ones. The fault is LIO's, and stays for a fence that needs one.** [A tester (a model)](../checks/a-tester-on-the-turns-on-lio.md#leads) saw it as a lead.

**How it showed.** LIO stopped answering during a lone mount, once in about 290. Some such guests had an oops in `iscsi_trx`.

## The search

The guess was the trial's login and logout under a live session's name, which a strike does too. A bare initiator, with none of our code, tried each suspect for 150 s in an emulated guest with two processors. That is one run each.

| What it did | Linux | Outcome |
|---|---|---|
| Logins that end each other's sessions, and log out | 6.1.197 | 3,793, and no hang |
| The same, but they just close | 6.1.197 | 3,785, and no hang |
| Logins and logouts under the name of a session that has reads and writes in flight, and keeps closing | 6.1.197 | 2,976, and no hang |
| **Resets beside such a session** | 6.1.197 | **It hung after 175** |
| The same | 6.12.124 | 2,565, and no hang |

So the guess found no support. The unchanged product did not hang it again either, in 2,200 lone mounts at 0 to 50 ms a write. That the tester's hangs were this one is thus likely and not proved, and no oops was seen.

**Cause.** The guest's stacks show a deadlock. `core_tmr_lun_reset` waits for a command that it has aborted, and `iscsit_close_connection` waits in `__transport_wait_for_tasks`. The next login under that name waits for the connection, and every other login behind it.

A lone mount reset the unit as a trial, between "joined" and "mounted", since LIO does not list its task management functions. A node that hears of a reset closes its connection.

## Fix

- No trial resets LIO, which has no setting that would refuse one (`iscsi/src/trials.rs`). That covers mounts, `mkfs` and `check-disk`.
- The fence of a key without a slot always ended with a reset, in case a second fencer had taken a part of it. On LIO the proof is the fencer's own logins, so a clean one needs none (`cluster/src/recovery/fence.rs`). That covers `mkfs` and `fsck` after a crash.

**Cost.** None is known.

## What is left

A reset is still sent when no login has proved a fence: its first fencer has died, two have contested it, or a portal is lost. So it is for a heartbeat's bad sector. It is the only thing that then waits for the writes of a victim that is still connected.

**It has stopped answering once since.** In one of six runs of the reviewer's eight nodes that mount together, at `23b594c7`, four jobs hung and no later login was answered. No node had been killed before that, and there was no CHAP.
Another test had filled those processors, and the logs were not kept. Three of the other five runs were starved on purpose, and sent no reset.

An ORDERED command looked like a better barrier, since LIO has it wait for the commands of all sessions, even closing ones. But 6.1 does not count an aborted or stopped command out of `non_ordered`. One such, and the barrier would stop the LUN for good. That was read and not tried.

**Test.** `neither_a_trial_nor_a_proved_fence_resets_lio_and_that_fence_outlasts_a_held_write`, in `crates/cluster/tests/simulated/weak_swaps.rs`, counts the resets. The stand-in does not hang.
The test of a lone mount's trial, in `tests/commands/check_disk.rs`, had used LIO as its disk that lists no task management. It now has the fault `lists_no_task_management`.
