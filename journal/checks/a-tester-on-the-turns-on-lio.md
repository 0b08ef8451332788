# A tester on the turns on LIO

A tester (a model) had 25 minutes with the release build of 4e9fcc47, for [the turns](../decisions/taking-turns-on-lio.md) and the fixes of `ETXTBSY`. The machine was overloaded.
"Before" is the build from before those fixes. Real LIO ran in an emulated guest. No lost data and no stale read was found.

## Finds

Each program's control passed. Both bugs came with the fixes. [The first](../bugs/a-dead-old-node-barred-every-mount-on-lio.md) and [the second](../bugs/healthy-nodes-struck-each-other-on-lio.md) have since been fixed, and their programs are in the history.

| | What a user sees | Promise | How often | Program |
|---|---|---|---|---|
| 1 | After the last old node has died, no node of this release can mount, not even to read. The message says to upgrade every node, or to restart the target. `allmend fence` ends it, which it does not say. | F6 | 4 of 4 mounts on LIO of 6.12, and 5 of 5 on the stand-in. Before: 0 of 4. | `dead_old_node_bars_mounts.py` |
| 2 | On slow storage, healthy nodes end each other's sessions in a ring, and calls wait. | None but speed | 3 of 3 runs on LIO in which nodes met at a swap, at 0.5 to 0.8 s a write: 9 to 13 strikes each. 16 on the stand-in. | `healthy_nodes_strike_each_other.py` |

**1.** `may_swap_out_of_turn` (`cluster/src/admin/mount_trials.rs`) counts every old tenant that is not fenced, and only a mount that has passed would fence it. The old `mkfs` spoils every LIO, so a crash of the farm before its upgrade is enough.
A mount should fence the silent tenants before it refuses, or at least name them and the command.

**2.** `strike_the_overdue` (`iscsi/src/turns.rs`) waits 0.3 s, and more by the listings and its own last turn. Listings do not touch the storage, and a node may have had no turn since that became slow. The last heartbeat's time would tell.
Once three nodes saved nothing in 12 s, where they saved six files before. The other two rings ended by themselves; that run was stopped first. Four nodes that started together still mounted in 11 s, which three of them had not in 50 s before.

## What held

In the first rows four nodes each overwrote and synced a counter, and read all the others. A read had to show what was synced before it began. Nodes were paused for 0.4 to 4 s or killed, mostly just as a flag was seen raised.
The victims were drawn at random, so not each had the turn. No slot was shared, no read was stale, and `fsck` was clean. Only the sentinel's key was left.

| Disk and nodes | Pauses and kills | Strikes | Joins | Reads |
|---|---|---|---|---|
| Stand-in with `swaps_like_lio` | 46 | 11 | 15 | 29,717 |
| LIO of 6.1, at 20 ms a write | 49 | 15 | 16 | 2,298 |
| Stand-in as an unspoiled LIO, one node of 13624fb9 | 37 | 3 | 14 | 54,448 |
| The same, one node from before | 26 | 5 | 9 | 50,275 |
| Stand-in with `swaps_like_lio`, `--rejoin`, and 22 kills of the disk while a flag was raised; four runs | 175 | 32 | 79 | 206,283 |

- With `--rejoin`, five readers were ended, for files that changed while all of their mount's processes stood still. [That is documented](../../docs/rejoining.md#which-jobs-fail).
- Four nodes with `--rejoin` on LIO of 6.12, whose writes suddenly took 0.7 s and then 2 s: nobody was suspected or fenced.
- Beside a live old node on a spoiled LIO of 6.1, over 500 fresh mounts were tried, and none joined.
- Programs were written, closed and started at once, on one node and across two, through 19 reloads and 14 kills. None of 4,216 starts failed or said a false `ETXTBSY`.

## The second reading

| Test or promise | As strict as before? |
|---|---|
| `crates/cluster/tests`, `tools/disk/tests` | Yes. They only gain tests. |
| `crates/iscsi/tests` | Nothing has changed. |
| The simulator's seeds with LIO | Yes. They gain a fault, and start with the lock spoiled. Their heartbeats are now plain, so only other disks' seeds try the marks. |
| `torture`'s seeds with LIO | Yes. They gain the fault, but nothing spoils the lock on purpose. |
| T1 | Yes: the first sentence stands. The second is too wide. [The bug's page](../bugs/two-nodes-took-one-slot-on-lio.md#what-is-left) lists others who need the lock: LIO under another name, refused flags, and the mark of a drain. |
| `obstacles::a_running_program_that_was_touched_outlives_its_node` | Stricter. The kill no longer waits for the node to notice the touch. |

## Leads

- **LIO of 6.1 can still stop answering during a lone mount,** after "joined" and before "mounted". It did once in about 290 mounts of this build, twice in about ten before, and once with an earlier build of the turns.
  Two of those guests showed an oops in `iscsi_trx`, whose trace was lost. This build's was not watched for long enough. Its guest said "Received logout request on connection that is not in logged in state".
  The two builds with turns send no COMPARE AND WRITE from a node there, so the cause that the decision suspects is in doubt. The trial's login and logout under a live session's name may be it. A strike does the same. Later, [a reset was found to hang it](../bugs/a-reset-hung-lio.md).
- The build from before speaks protocol 13, and so passes for one that takes turns and needs no mark. That matters only if it has been deployed.
- Not tried: access lists and `--initiator-name`, several portals or LUNs, a cut list of registrations, a full link or queue, a clock that stands still, the judging of pages, waiters' places, removed files, and `ETXTBSY` across an upgrade.
