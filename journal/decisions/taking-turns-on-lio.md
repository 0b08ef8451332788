# Doing without LIO's lock

## The problem

Slots, the view, slot locks, keepers, the table of bad sectors and heartbeats all changed by COMPARE AND WRITE. On Linux's LIO, the only real target that we have run on, that command has two faults.

- **It stops being atomic** once one has been turned away, until the LUN is made anew. [Nodes shared slots, and synced files were lost](../bugs/two-nodes-took-one-slot-on-lio.md). A unit attention is enough, and a lone mount's trial resets the unit. So refusing a spoiled target would have asked for a reboot of the SAN after ordinary events.
- **While it is atomic, one runs at a time,** and each heartbeat was one. At 15 ms a write, a small save took up to 3 s among 16 idle nodes.

Nodes of 0.2.0 must work beside ours, and take any change of a heartbeat's or a control sector's encoding for damage.

## Ways to keep swaps apart

Only the last was built. The others fell to an argument, or to LIO's source of Linux 6.1.

| | Why not |
|---|---|
| Never have a swap turned away | Nobody can know of a unit attention or a fence beforehand. And the targets in use are spoiled already. |
| Send swaps with the ORDERED attribute | LIO ends a command's ordering after the swap's read (`transport_complete_task_attr`), so the write is not covered. |
| Disk Paxos | It needs a numbered sector for each host and register. A newcomer gets its number by a swap. |
| A lock of two or three plain sectors, as Fischer's or Lamport's | The first rests on a timeout. The second needs a flag for each contender, since a paused one's write can come at any time. |
| A flag in each heartbeat | Fine for members. But newcomers share the lobby's sectors, and it changes the format. |
| A table of flags on the disk, by key | Old volumes have no room. Keys collide, and a fenced node's late write can land on the flag of the seat's next owner. |
| One session that all share, whose login is the lock | It needs no breaking. But each swap is a login, [half a login stops all others](../bugs/half-a-login-stopped-every-fence.md), and a fenced node could write through it. |
| A variant of the node's own key as its flag | A fencer's preemption would take the flag and leave the swap. Fencers also take a variant for a drain, and reset the unit. |
| A registration that comes and goes with each swap | READ FULL STATUS walks its list with the lock dropped, and could meet one that has been freed. |
| **A second, lasting registration whose key is the flag** | Chosen. |

The list of keys is the one thing on LIO that gives each initiator a register of its own without being told who they are, and READ KEYS reads them all under one lock.

## The turns (`iscsi/src/turns.rs`)

Raise the flag, list the keys, and swap only if no other is raised. Of two that collide both give way, for a random time. A turn has up to eight swaps, of different sectors. It all lies behind `compare_and_write`, so no caller has changed.

A lock seemed to be out of the question, since breaking it takes a fence, and a fence swaps. That was a wrong guess. Breaking needs only that the holder's swap can no longer land, and on LIO a login under its name gives just that. It is the proof that a fence there rests on anyway. So:

- swaps go out only in the login that the node had before it raised its flag;
- whoever has waited for 0.3 s, and [longer on slow storage](../bugs/healthy-nodes-struck-each-other-on-lio.md), ends that login, and then preempts the flag's key, which is new for each turn.

A wrong guess costs the holder a new login.

At first the swap in a turn was always a COMPARE AND WRITE, so that beside nodes of 0.2.0 all is as safe as it was. Then the real LIO of 6.1 stopped answering once, just as a lone mount would reset the unit beside its keepers' swaps.
Its source shows a third fault, which fits that and was not proved to be the cause. If a reset or a closing connection ends a swap during its read, `target_cmd_interrupted` lets the command go, and its callback starts the write all the same. So no login waits for that write. ([A reset alone](../bugs/a-reset-hung-lio.md) has since been shown to hang it.)

Hence **a swap is a read and a plain write once the volume has a feature that 0.2.0 lacks** (`iscsi/src/plain_swap.rs`), as every new one has. LIO then gets no COMPARE AND WRITE from a node. To go by the list of keys instead would have missed an old node that mounts during a turn.

## The heartbeats (`cluster/src/liveness/heartbeat.rs`)

They were swaps so that a guardian's mark could not be overwritten unseen.

| | |
|---|---|
| Keep them, and take turns | Far too slow. |
| Put the mark in another sector | It needs a feature flag, so a reload would not be enough. |
| Write plainly, and read the view after each | A suspect could then renew no lease, and a mark's late write could still take the sector back. |
| **Write plainly, mark nothing, and go by the lease** | Chosen. |

A guardian marks only a heartbeat whose lease it has counted out. So a node whose next heartbeat ends within that lease knows that there is no mark. One that is later acts as if there were. The guardian then need only look.

It must not write. The model shows a mark's write landing after a later heartbeat has given a lease, so that a recoverer counts out the wrong one. That needs no spoiled LIO, whose lock never covered plain writes. A guardian of 0.2.0 does write, so a late heartbeat is swapped as well, which waits for that mark.

Each heartbeat first reads its sector. The comparison was also what showed a disk that has been put back to a snapshot.

Other disks keep the old way: there one command does all this.

## Checks

`tools/models/check-turns` takes 22 s of a core. It checks the turns for two and three nodes, and the heartbeats beside a new and an old guardian. It catches ten planted mistakes. Liveness is left to the simulator (`crates/cluster/tests/simulated/weak_swaps.rs`).

There, a node without the turns, the second look, the striker's login or the doubt after a late heartbeat each fails a test.

On the real LIO, of Linux 6.1 unless said, in an emulated guest on a busy machine, one run each:

| | |
|---|---|
| Three nodes of 0.2.0 on a target that its `mkfs` had spoiled, reloaded one by one | The first two raised the alert. A fresh mount was refused before, and worked afterwards. |
| Then eight nodes started together six times, with kills and pauses | No slot was shared, none of 306 synced files was lost, and `fsck` was clean. The last had mounted after 1.8 to 5.4 s, and once after 13 s. |
| Eight started together twenty times on a spoiled LIO of 6.12, with kills and pauses | No slot was shared, none of 888 synced files was lost, and `fsck` was clean. The last had mounted after 2 to 6 s. In four rounds in a row it took 18 to 26 s, and a slot lock once 6 s: the machine was overloaded then, which slows each of a turn's commands. The old way was not timed beside that. |
| A small save among 8 idle nodes, at 30 ms a write | 134 ms |

## What it costs, on LIO only

- A swap takes two listings, two changes of a key and a read more. LIO rewrites its file of registrations at each change, and does not sync it. A loss of its power just after a change of the view is thus likelier to leave that file stale, which [vetting](multipath.md) covers, or empty, which stops all nodes until `fsck`. That was not tried.
- Each node has a second session and registration. READ FULL STATUS must name both, which [halves the number of nodes](../bugs/a-cut-list-proved-a-fence.md), to about 340. A whole farm that comes back before it is fenced takes registrations from the dead.
- An idle node sends 30 commands a second, not 20, and a heartbeat takes two round trips.
- A node that dies or pauses in its turn holds up all swaps for 0.3 s and a login. If its portal group is lost too, that is 3 minutes. A swap that the storage holds stops all others, as it did.
- A dead node's flag stays registered until another node has a turn, or leaves. At first that held for those that leave too, but the real LIO then kept its reservation after the last had gone.

[The bug's page](../bugs/two-nodes-took-one-slot-on-lio.md#what-is-left) lists who still swaps out of turn.

## Not done

- More than [sixteen nodes](../checks/the-turns-on-the-real-lio.md) have not run on the real LIO, only 64 in the simulator.
- The turns are not fair, and all sectors share one. If a slow target makes that hurt, let a flag's key say which sectors it is for, so that keepers do not hold up the view.
