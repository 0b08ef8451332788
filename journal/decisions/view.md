# A view of 1,024 members behind a one-sector compare-and-write

**Problem.** Every node must see the same members under the same number. A member takes up to 6 bytes, a sector has 512,
and the disk compares and writes one sector at a time.

**Options,** the first three rejected on paper:

- *Three bits a slot in the sector, generations from the control sectors.* It fits. But a node that skips a view cannot tell
  whether a slot has changed hands, and must read all control sectors again: 512 KiB for each node and change.
- *Write a whole new view elsewhere, then swing a pointer.* A paused writer's late write can land on a copy that is in use.
  Giving each slot its own copies takes 12 MiB.
- *Send changes from node to node.* It saves a read, but a node that skipped Active, Suspect, Active sends the wrong
  difference to one that saw the middle.
- **A head with the last 48 changes, over pages.** A change is one compare-and-write. When the head is full the pages are
  brought up to date, also by compare-and-write, which changes nothing that a reader sees. A whole view is one read of at
  most 8.5 KiB. Chosen.

**Joining,** with real processes on a shared, busy machine of 32 cores (`examples/members.rs`), until all know each other:
64 nodes 0.33 s; 256 nodes 0.40 and 0.83 s; 512 nodes 1.2 and 3.0 s. Losers of a race back off at random, and a node that
loses the lowest free slot picks its next at random.

**What failed: telling everyone.** At first whoever wrote bad news connected to every member to say so. At 256 nodes, 32
stopped ones took 1.0 s to be suspected by all. At 512, killing 32 brought the machine down to a load of 400: each suspicion
cost 511 connections, the load caused more suspicions, and the machine ran out of ports (see `bugs.md`). Now a cluster of
more than 128 tells only those already connected, and the rest see it at their next heartbeat. With both fixed, the same
runs took 0.45 s and 0.12 s. The two fixes were not measured apart.

## One node writes for a crowd

After a total crash each node changed the view three times: it marked its old incarnation as expired, removed it, and entered. With 512 nodes nine in ten of
those compare-and-writes lost, and the farm took 30 to 40 s to serve. [Longer pauses between the tries](scale.md) had made it worse.

- *Send the change to one member, which writes for all.* After a total crash nobody knows which members live, and a node that is recovering its own slot is no member yet. Rejected on paper.
- **Let whoever keeps losing write everybody's change.** The view only follows the control sectors, so those already say what everybody wants to write. Chosen.

A node tries three times by itself, so a lone death costs nothing more. Then it waits a random time, and if nobody has made its change by then, it reads the control sectors and makes
them all. Suspicions and their clearing are not on the disk anywhere else, and are still written one by one. A node whose replay ends before its lease is no longer marked as expired first.

| 256 simulated nodes, 1 to 3 ms from the disk | views | compare-and-writes that lost | all mounted after |
|---|--:|--:|--:|
| each for itself | 723 | 26,575 | 6.8 s |
| one for all | 69 | 10,021 | 1.3 s |

**That alone made things worse.** On real machines (eight of 8 cores with 64 nodes each, and one for the disk, 1 to 2 ms apart) all had joined after 12 s, and none was serving after 41 s. The wrong
guess was that the view was the bottleneck. A mount needs one lock, every lock table had died, and each first keeper rebuilt its own by asking every member: 131,000 connections and half a million
calls. That filled the network, which made suspects, and each suspicion started the rebuilds again. The slow view had only spread that load out. Two more changes followed, which were not measured apart:

- One member collects the reports for all rebuilds (`locks/src/census.rs`). It takes 1,022 connections at most.
- A node that follows the view reads only its head, 512 bytes and not 8.5 KiB, unless the head has started afresh since its own copy.

| until each of 512 nodes has written and listed a shared directory | first start | after `kill -9` of all |
|---|---|---|
| `ab92d23` | 18.9, 10.7 and 10.8 s | 21 s; twice not one within 41 s |
| `38aa178` | 2.5, 2.2 and 2.1 s | 4.6, 6.0 and 4.5 s, with no wrong suspicion |

The first run of `ab92d23` was on another set of such machines. The other five alternated on one set.
