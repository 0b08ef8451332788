# Two paths in use, and spares that stay logged in

## The problems

- A node registered at every portal group. With four of them and room for 182 registrations, as ONTAP long had, 64 nodes and the sentinel need 260.
- Paths were told apart by portal group tag. SCST gives every portal the tag 1, so two controllers became one path with two addresses. A node did not go on when its
  controller died or went to standby, and it took a login at one controller for the end of its writes at the other.
- On LIO a preemption waits for no write, so [a failover could let an old write land on a new one](../bugs/lio-preempts-without-waiting.md).

## Telling ports apart

A port is now its target, its tag and its relative target port number. Discovery gives only tags, so a second address under a known tag might be a second controller.
To log in to all such addresses would give every array with an unreachable address a path that is down for ever, and an alert. So they are tried only if
REPORT TARGET PORT GROUPS counts more ports than there are paths.

## Choosing

Only the last option was built. The figures are sums, for 64 nodes and the sentinel on two controllers with two portals each.

| Option | Registrations | What is wrong with it |
|---|--:|---|
| Every port, as before | 260 | It does not fit. |
| Two, chosen once | 130 | A switch that carries one portal of each controller takes both paths from a quarter of the nodes, which had survived that. |
| Two, and another for each that is lost | up to 260 | After one restart of the array the table is full. |
| One registration for all ports (`ALL_TG_PT`) | 260 | SPC defines it as one registration for each port, and it is optional. |
| **Two; a spare replaces a path, whose registration then goes** | 130, and two more for a node that is moving | The registrar gets one more step. |

Spares stay logged in. That costs the array the sessions that it had before, and gives the choice their ALUA states and controllers with no new code for logging in.
A surplus path that is down loses its registration by the ordinary drain. One that is up waits for its last answer and unregisters, as in a leave.
To the registrar a spare that comes into use is a path that was down from the start. `paths.pml` has a fixed set of paths, so a path's removal is checked only in the simulator.

## What it changed elsewhere

- A fencer logs in under its victim's names through its own portals. The victim may now use others, so the fencer goes through its spares too.
- "A key that is on every path hides no write" counted the fencer's own paths. It now counts all ports. So where there are spares, a fencer that has only the keys to go by tries a reset.

## LIO

To refuse the mount would shut out volumes that exist. To stay with one group for ever would make a dead port the end of the farm. So a node uses one group, and moves when it has
a proof or a bound: at once if its path is logged in and has nothing in flight, and otherwise after `--disk-command-timeout`.

A node whose lost path had no write in flight could move at once too. It does not. Most nodes would, and would then fence the few that had one and must wait.

The first version overlooked that some node may be on the other group anyway, because it mounted while the first was away. In the simulator that one node fenced all three that were waiting,
since no portal answered them. To count a spare's answers as signs of life would have made the whole farm wait minutes for one node's broken cable. So a watcher extends its patience only
while it sees a group down itself (`failover_delay`; `cluster/tests/simulated/one_portal_group.rs`).
