# Two nodes took one slot on LIO

**Fixed.** Found by a reviewer (a model) in LIO's source, and then shown in guests of Linux 6.1 and 6.12.

**How it showed.** Eight nodes that started together after `mkfs` joined under shared numbers in 9 runs of 9. In two, files were gone after `fsync`.

**Cause.** LIO makes COMPARE AND WRITE atomic by one semaphore for the LUN. `compare_and_write_callback` raises it also for a command that failed before it took it. So each swap that is turned away lets one more run at once, until the LUN is made anew. Our trial of a fence sent one that was meant to be refused.

A reservation conflict is not the only way. `__target_execute_cmd` fails a command in the same place for a unit attention and for an ALUA state, and a reset raises a unit attention for everybody.

**Fix.** On LIO the nodes [take turns](../decisions/taking-turns-on-lio.md) at their swaps, and heartbeats are none. These came first, as a stopgap:

- The trial of a fence sends a plain write of what an unused sector holds. A TEST UNIT READY goes before its one swap.
- A fresh mount races four swaps of a scratch sector, three times, before it claims a slot (`iscsi/src/race.rs`). If two win, it refuses. A successor goes on with an alert. On a disk that says that it is LIO, this is now done only beside a node that takes no turns.

| Where to race | Verdict |
|---|---|
| The node's own heartbeat | It is private, but only after the claim, which is the swap that matters most. |
| The lobby | Its sectors are shared, and a heartbeat that is sent twice brings a value back. That would be a false refusal. |
| Sector 1 | It shares the superblock's physical block. |
| **One sector for all, with random values** | No value comes back, so two winners are proof whoever else races. |

**Cost.** 3 reads and 12 swaps for each mount, where the trial is made. The decision has that of the turns.

**Tests.** The stand-in's `swaps_like_lio`, in `crates/cluster/tests/simulated/weak_swaps.rs` and `tests/commands/check_disk.rs`.
The simulator's and `torture`'s seeds with LIO have that fault too.

## What is left

These still rest on LIO's lock. The trial can miss, and says nothing of a disk that is spoiled later.

- Nodes and tools of 0.2.0. The trial sees only those that have a slot.
- LIO under another vendor's name, and a mount with `--initiator-name`, which is refused there unless it is running or read-only.
- The mark of a drain (`iscsi/src/drain_mark.rs`). The registrar writes it, and a turn waits for the registrar. It is written with several portal groups, which a fresh mount refuses, and once when the feature `drain-marks` is turned on under a mounted node.
