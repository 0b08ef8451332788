# Retaining a dead node's advisory locks

## The problem

A successor [got back the locks that nobody had missed](giving-locks-back.md). But a rival that was waiting got its lock the moment that the node was recovered, 0.2 s before the successor could have it. So one kill failed every job
whose lock had a queue. For that reason a node whose jobs held locks [gave up its early fence](../bugs/an-early-fence-cost-jobs.md), and a pause of it held up all its files for 3 s.

Shared-disk databases free a dead member's locks at its recovery, except those that it will need again. Those are *retained*.

## Where the list is kept

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Trustees hold a copy of every lock, as in an upgrade. | Exact, but each lock and each unlock would cost a round trip, where a node that is alone with a file sends nothing. |
| The locks go into the journal. | A commit for each, and a read-only mount has none. |
| Each rival holds back by its own clock. Keepers remember a rejoining node's pins for a minute anyway. | A keeper that joins after the death drops them, and the first to join is the successor. It would prove nothing either, so a second death would still lose every lock. |
| A list in the view's head, as for lingering nodes. | It has 48 places, and a rack has 64 nodes. Each entry takes room from the changes just when those are many. |
| **Six bits in the slot's own entry of the view.** | Chosen. Any number of nodes fits. The node is listed by the very write that removes it, whoever makes that, so a recovery has no further step. An entry still takes six bytes. |

The price is one more view for each death, to take the node off the list. And the wish to be retained is a trait, which never changes, so a node must be reloaded once after the feature is enabled.

## Who waits

The keepers know only that the node had *some* lock in a file. If that were all, every reader of a shared HDF5 cache would wait for a dead reader. So a node pins a second key, the *mark*, before its first write lock in a file.
Nobody takes that exclusively, so it stays cached. A reader waits only if the dead node had the mark.

- Ranges are not known, so a write lock holds up the whole file's locks. So does a turn that the node had only cached, which lasts 2 s after its last lock.
- `LOCK_NB`, `F_SETLK` and `F_GETLK` wait too, as they always did for a silent node. `EAGAIN` would come sooner, but would claim a lock that may not exist.
- If all three keepers die too, the rebuilt table names the retained nodes for every key. Then all locks of that partition wait, and none is lost.
- While any node is listed, each lock that needs the turn asks the keepers once more. Otherwise only the mark costs anything.

## For how long

3 s from the last heartbeat, on the recoverer's watch clock, which stands still while the disk does. The recovery itself is not counted, since the count goes on only when the node has gone.

A fixed 3 s cannot cover a pause of 2.9 s: the node must still wake, find itself fenced and exit, and its successor must start and join. So at the end the recoverer looks for 0.2 s whether a successor is coming: the slot has a new tenant,
or the watchdog answers and the node is not stopped. If so, it gets 3 s more. A machine without power gets none. If the recoverer dies, the first member ends the retention after 6.5 s.

The time bears on no answer. The successor pins the turns and *then* looks at the list. A rival holds the turn while it looks, and a grant brings the view along. So if the successor finds its predecessor listed, no rival has found it released.
Otherwise it falls back on testimony, which stays for longer outages.

## Checks

`tools/models/retention.pml` has two successors that come late or die, an expiry at any moment, and lost keepers: 1.3 million states, and a counterexample for each of seven rules taken out.
`crates/fs/tests/fs/retained.rs` has the same in the simulator, with the times. `rejoining::locks` has real mounts.

**What went wrong.** The first successor released nobody. It read its predecessors from a note that holds only until another node serves, just after it had begun to serve. The simulator's test called the release by hand, so only real mounts showed it.
