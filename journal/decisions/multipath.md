# Several paths under one fence

**The problem.** An array has two controllers, and one restarts at every firmware update. Against one LIO LUN behind two portal
groups, both nodes logged in to the second within 24 ms of the first one's death, had no registration there, and exited saying that they had been
fenced. Reading the code showed a worse fault: a fence whose winner died before recording it was trusted after 5 s, and a failover can hold a write
for a minute.

## What SCSI gives us

A *path* is one I_T nexus: our name, an ISID of the path's own, and one target portal group. A registration belongs to a path.

- PREEMPT AND ABORT of a key removes every registration under it in one step. Its GOOD status says that the commands of *those* paths have ended.
- Anybody may register, also a node that was fenced. But REGISTER from one key to another is conditional: it fails if the first was removed.
- READ KEYS is a snapshot.
- A login ends the commands of the same path's old session, and of no other path.
- LOGICAL UNIT RESET ends every command that the unit has accepted, whoever sent it. It does not stop one that is still on the wire.

We assume two things more: an array that loses a path's registration has lost that path's commands with it, and the cache is the unit's, so a flush by any path covers it.

## The protocol

**Keys.** A mount draws one key, K, and at rest every path is registered under it, so that one command fences them all. Two kinds of variant of K
appear for a few round trips: the *candidate* key C, and a *draining* key D(p) for each path p. Together they are the mount's *family*.

**Admitting a path** (a new one, one that comes back, or one whose write met a reservation conflict). It happens in a session that has carried no write.

1. Register C.
2. READ KEYS. If neither K nor a draining key is listed, the node has been fenced: give up C, and never write again. The first path of a mount skips this.
3. Change C to K. Only now does the path carry writes. But if another path may have writes outstanding, and step 2 showed no K or showed a draining key, change C to D(p) instead, and drain.

So K and D are only ever reached by a conditional change from a registration that stood beside an older K or D. **Once a snapshot shows no key of
the family, no path of that mount writes again.** The proof needs no second live path: a dead controller's registration vouches as well as any.

**Sending a command again.** A read, a flush, or a command that was answered NOT READY, BUSY or UNIT ATTENTION goes to another path at once. A WRITE, UNMAP, COMPARE AND WRITE
or change of reservations that was in flight on a lost connection is *in doubt*. It is sent again, and its caller answered, only after a new login
on the same path, or after another path p has *drained* it:

1. Change p's key from K to D(p). Hang up on all other paths. New commands go on by p meanwhile.
2. PREEMPT AND ABORT every other key of the family, until a snapshot shows none. With three paths or more, begin with any from which a change to K is in doubt.
3. If that is no proof (see below), reset the logical unit. The old path has no registration now, so what is still on the wire will be refused.
4. Change D(p) to K. The other paths are admitted again when they can be.

Step 2 is a proof if each preemption was answered GOOD at its first attempt, no change of registration was in doubt, and p has had K since before the
oldest write in doubt was sent. Otherwise a fencer may have taken the old path's registration first, and be waiting for the same write.
With only one other path none of that matters: any GOOD has taken that path's registration, and [is a proof by itself](../bugs/one-reset-led-to-a-storm-of-them.md).
If the reset is refused, a key that was gone already is forgiven too, provided that the node's slot then shows no fencer's note. The wait also ends once new logins have ended every write in doubt.

After step 2 no fencer's preemption would wait for the write. So **K must not come back until the write has ended,** [not even on a new path, or for a node that knows itself fenced](../bugs/a-fence-missed-a-write-that-its-victim-was-draining.md).

**COMPARE AND WRITE** is a write like any other. After a second attempt a miscompare may be its own first one, so it is flushed and read again, as before.
**Read, flush, act:** a flush goes to every path that carries data, and the session number rises whenever that set changes or one of them reconnects.
So a controller that served the read and then died unnoticed fails the check.

**Fencing.**

1. Note in the victim's control sector, by compare-and-write, that a fence has begun. Whoever finds that note waits a second for the record before it goes on.
2. PREEMPT AND ABORT K, then any other key of the family, until a snapshot shows none.
3. The victim's writes have drained if every preemption was answered GOOD at its first attempt, no draining key was seen, and no other fencer has
   left a note. In every other case, and for a key without a slot, reset the logical unit. No timeout is part of the proof. Only if the array keeps refusing
   the reset do we wait instead, for three minutes. A reset is also tried if K lacks a path and [may have been given back](../bugs/a-fence-missed-a-write-that-its-victim-was-draining.md#two-more-ways-found-in-reading).
4. Record the fence.

**Who is fenced in a long failover.** A node that is silent on the network too is fenced after 3 s, as before. One that still answers is given 90 s
instead of 6, if the disk has several paths. So a call waits for the array's own failover,
plus at most 90 s for a node that never gets its disk back.

## What else was considered

None of these was built. Each fell to an interleaving on paper, and the first two are counterexamples in the model.

- **Register a new path under K, then look.** After a fence whose preemption is still draining, K is back, and a second fencer gets GOOD for the new path alone.
- **No note, since GOOD is GOOD.** The same, with a candidate that was vouched for just before the first preemption.
- **A key for each path.** Draining needs no change of key then, but a fence is several commands, an administrator's single preemption is no fence,
  and a fencer cannot tell that a key is missing because the victim was draining it.
- **Preempt our own key from the other path.** SPC removes the sender's registration too.
- **Reset at every fence.** It is the simplest proof, but every crash would abort the commands of the other 63 nodes.
- **Reset in place of a drain.** It does not stop a write that is still in the dead path's socket.
- **Keep a bound on the volume.** It must exceed any failover, so each unrecorded fence would cost minutes. It remains as the fallback, and is not on the volume.
- **Grant the 90 s only on evidence of a failover,** as a reviewer urged: a node with both cables pulled now holds its locks for 90 s, where it was 6. But a watcher on the
  controller that survives may see nothing of a hold on another node, and a wrong guess costs a mount. With one path the 6 s stand.

## What it costs

64 nodes at 40,000 operations a second on one machine of 32 cores, by `scripts/fail-over`. No call failed, no mount ended, and fsck was clean in each.

| Code | Faults | p99 | Longest wait |
|---|---|--:|--:|
| `8901982`, and a failpoint | each controller killed 50 times | 1.41 s | **4.30 s** |
| the same | each hung 5 times, for 2 s | 836 ms | 1.50 s |
| `e3e5ac1` | each killed 50 times | 13.8 ms | 242 ms |

The first run misses the aim of 2 s, and **we do not know why.** Its logs were not kept. The host withheld 503 s of processor time from it, against 342 s in the last, and work that is due
piles up at this rate. Between the two commits the directory owner was rewritten; nothing changed in how a dead controller is handled.
In the simulator, the same turns hold up no write of the initiator for a second (`disk/tests/failover.rs`), so its own timers do not explain the wait.

`torture --controllers 2` with seed 2, on 64 nodes at 40,000 calls a second, had nodes die in the failovers. It broke one promise before the stand-in was mended (see below), and none on `e3e5ac1`.
33,000 seeds of the simulation passed, with 38,000 failovers; that was before `silent_aborts`.

## What went wrong on the way

- **A reviewer found that a reset can swallow an idle node's heartbeat.** Most arrays do not answer a command that another initiator has aborted, and pings still work, so the
  node would have sat for 30 s. Our stand-in always answered. A ping now brings a TEST UNIT READY with it, and the stand-in has `silent_aborts`.
- **The first model said "holds" and checked nothing.** Its pruning rule was true halfway through an atomic step. Only the runs with a rule taken out showed it. With a writer that
  never stops it did not finish at 16 million states; with one write at any moment it has 4.5 million. It has two paths, so the rule about p's age, which needs three, rests on argument.
- **Eight rules were taken out of the code, and the tests missed one:** the look at the keys after registering. An earlier look hid it. The test now also holds the node between the two.
- **`torture` saw a bystander wait 6.4 s, and once 11.6 s.** The stand-in had frozen a write that was past recall for as long as its controller hung, and the drain
  rightly waited. (The first run's logs were not kept; its seed draws the same fault.) Such a write now goes on. An array that does hold one [still stalls its node](../bugs/a-hung-controller-held-up-bystanders.md).
- **Lost registrations take the sentinel too,** after one restart of each controller, and no node could have mounted again. The next to leave now takes its place.

## A reservation that is cleared or dropped

A fenced node's writes could land if the reservation went while its connection stood. That cannot be closed from the node's side: nothing else stands between a write on the wire and the
medium. The fencer [ends the victim's sessions](../bugs/write-on-the-wire-outlives-the-fence.md) by logging in under its name and ISID, but an array with a secret for each initiator forbids that. So it is also narrowed.
TCP gives up a write after 5 s, even for a paused process or a closed socket, where it went on for a quarter of an hour; no test covers that. No fence is recorded unless the reservation stands.
And every node looks for it every 2 s.

## Several connections for one node

A path has its own ISID, queue and registration, so a second one to the same portal group would come under the same fence with no new rule. But each costs a registration, and 64 nodes
already need 130. A connection that only reads needs none. One mount's thread, profiled under eight streams, spends about a fifth of its time on copies of its own when writing,
two fifths in the kernel's copy of replies when reading, and 5% on digests either way.
