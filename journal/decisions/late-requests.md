# A request that outlives its sender

**Problem.** A fence stops a dead node's writes, but not what it had asked a directory's holder to write. The holder refused a sender
that had expired *in its own view*. That is enough for whoever learns of the death through the file system, since messages carry
views. It is not enough for a farm manager that waits for `allmend fence` and then looks: the simulation had a name absent on
the holder 3.9 s after the recovery, and present afterwards.

| option | |
|---|---|
| Excuse it in the model | `docs/recovery.md` says that a holder refuses an expired node, and an operator will rely on that. |
| Read the view for every change | A disk command under the directory's lock, where one commit now serves many changes. |
| Read it only after a lapse of the lease | Mends the seed and not the fault: a late packet needs no pause. |
| Have the recoverer wait a lease after the expiry | Adds half a second to every recovery. |
| Mark the node as suspect after the fence, 180 ms before it expires | Built, and passed 30,000 seeds. But it is a fourth change of view for each node in a total crash, where three already fill the disk's link at 512 nodes. |
| **End no recovery until the view has distrusted its node for 180 ms** | Chosen. It adds no disk command. |

Every node reads the view's number with each heartbeat, 100 ms apart, so a holder nearly always knows without asking that a trusted
sender has not been recovered. A lone death has been suspected for longer than the notice, and is recovered as fast as before. A node that
nobody suspected, or one of many that die together, takes up to 180 ms more. The figures of [the runs at scale](../checks/scale-up-to-4eb8f01.md) are from before this.

**It cost more than was thought.** The longest wait after two kills grew from 0.74 to 0.95 s. The recoverers' logs showed why: the first one's change of
view kept the second from knowing that its node had been distrusted all along, so it waited the 180 ms in full. But only a node itself can clear a
suspicion, and a fenced one cannot. The notice now counts from one read of the view after the fence (`f037579`).
