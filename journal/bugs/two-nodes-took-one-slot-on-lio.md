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

## Three who still rested on LIO's lock

The first fix left these. Each has a test in `weak_swaps.rs` that fails without its change.

### LIO under another name

An appliance that changes the vendor got no turns, and an unknown disk's proofs of a fence.

| How to know it | Verdict |
|---|---|
| Take turns on every unknown disk | Real arrays would pay a second registration for each node, and have few. |
| The login's `TargetAlias` | It can be changed while nodes run, so two could disagree. |
| The company in the LUN's name, 0x001405 | It is a setting since Linux 5.14, and other targets are given it when a LUN is moved to them. |
| **The kinds of its designators, in their order** | No setting changes them (`spc_emulate_evpd_83`). Chosen (`iscsi/src/identity.rs`). |

Such a target is then LIO in all things. So a fresh mount refuses it with several portal groups or a given name, where it did not before. A disk that is wrongly taken for LIO meets those refusals too; the turns need only a login that ends a session, which every mount tries.
No appliance was at hand, only Debian's LIO with its vendor, product and company changed.

### A refused flag

A node behind an access list that refuses its flag uses LIO's lock. Reading showed two holes in that:

- It skipped the trial, which asked whether the *disk* has turns. It now asks whether the session takes them.
- If the list admits another node's flag, that one swaps by a read and a write, which even a sound lock does not cover. So a node without a flag now lists the keys before each swap. Once it has seen a flag it waits for its own, and its log names what to add to the list.

The flag cannot have the node's own name: LIO fences by names, so it would let the fenced node write.

### The mark of a drain

The registrar wrote it out of turn, since a turn waits for the registrar. With one portal group that happened once, when `drain-marks` was turned on, and could have overwritten a fencer's note.
To move it to another task would have needed the model of the paths anew. But it guards nothing on LIO: a drain begins there only when the lost path's writes have been waited out. So no mark is kept, and a fencer goes by the rule for volumes without the feature.
That costs a reset at each fence on a LIO with several portal groups, which only a running mount accepts.

## What is left

These still rest on LIO's lock. The trial can miss, and says nothing of a disk that is spoiled later.

- Nodes and tools that speak no protocol above 12, such as 0.2.0. The trial sees only those that have a slot.
- A node or tool whose flag is refused. That takes `--initiator-name`, which is refused there unless the mount is running or read-only. Its swap can also cross the first of a node whose flag is new.
- A LIO whose code for the designators has been changed, and its vendor too.
- Builds between the first fix and these, on a renamed LIO. They speak protocol 13 and take no turns there. None was released.

On a volume that has no feature which 0.2.0 lacks, swaps take turns and need no lock. But they are still COMPARE AND WRITEs, which LIO of 6.1 may not end cleanly.
