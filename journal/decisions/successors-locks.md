# What the cluster keeps for a mount's next process

## The problem

With [`--rejoin`](rejoining.md) a mount's programs outlive its node, but the node's pins and advisory locks end with it.
After a fence the prototype's jobs lost their unlinked scratch files and replaced assets. In an upgrade a waiter on another node would get a lock that its job still counts on.

## An upgrade: two trustees

| Option | Why not |
|---|---|
| The old node stays a member until the successor has joined beside it. | The simplest, and exact. But it needs a spare slot and registration, and the two would want the same `--listen` port. |
| Keepers withhold the locks, as the model had it. | Keepers know only who has *some* lock on a file, so a `try_lock` elsewhere would have to wait where it should be refused at once. And a keeper of `4eb8f01` would withhold nothing. |
| The view lists the old node as lingering. | It survives any death. But it needs a feature that a volume has only after the upgrade, and the list has 48 places. |
| **Two other nodes hold the locks in trust.** | Chosen. To everybody else a lock has merely gained a holder, so old releases respect it, and waiters keep their rank. No keeper changes. |

The successor enters the locks without asking, and only then ends the trusts. If a trustee answers "I had them", and has not expired in the view that the lock's grant brought along, nobody can have had them between.
To try the locks again instead would prove nothing: another job may have had one and let it go. `a_successor_learns_that_its_locks_expired_even_if_they_are_free_again` shows that case.

**All nodes at once.** A trustee must outlast its trusts, so two that trust each other would wait for ever. A node first waits until it holds none. While it asks, it accepts only lower nodes' estates, and after that none.
Asking the next node on a ring would make one chain of 64 waits, so all ask the highest first.

**A wrong guess.** I took a trustee's pins to protect an unlinked file from every sweep. They do not protect it from the trustee's own, which asks its own table of open files and not the keepers. The test on a full volume found that at once.

**What it does not do.** A node with locks, all of whose peers are older, refuses the upgrade and goes on. If both trustees die in that fraction of a second, the locks are lost, and the successor says so.

## A fence: orphans are spared

The exact way is for keepers to remember a dead node's pins. But a successor takes its predecessor's slot and so its partitions, and knows nothing of who else died with it. Files that the dead node created have no rows at all.
So the sweep decides by itself, as in the prototype, with three changes:

- It spares only after the death of a node that rejoins, which the view says.
- It spares no file that this node has made and nobody has asked for. Those are most of what is deleted.
- A full ledger first takes the files that nobody was seen to have open. With the prototype's rule any `rm -r` would free them all. In the test, 4,000 deletions leave the two open files alone.

Each file counts only the deaths before it was first found closed, so repeated fences cannot spare it for ever. The cost is that `df` shows such space up to a minute late.
