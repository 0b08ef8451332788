# Fencing early those that can rejoin

## The problem

A pause cost the other nodes 3.0 s, a loss of power 1.5 s and a partition 3.6 s. The fence and the replay were under 20 ms of that. The rest was patience, because a fence ended every job on its node.
[With `--rejoin`](rejoining.md) it mostly does not. The aim is 0.5 s for a death and 1 s for a partition, with no wrong fence under load, and no change for other nodes.

## The floor

A dead node's locks cannot go before its lease is out, and the lease's margin of 200 ms covers a kernel timeout that starts late and the dropping of 50 MiB of pages. It was not touched.
So the floor is the lease plus 200 ms from the last heartbeat, and 0.5 s allows a lease of 250 ms and 50 ms for the rest. Everything else must fit *inside* those 450 ms:

| ms after the last heartbeat | |
|--:|---|
| 125 | The watcher reads the heartbeat, and probes. |
| 250 | Suspect. The notice of 180 ms begins. |
| 350 | Fence and replay. |
| 450 | The lease is out, and the node is gone. |

The prototype wrote a heartbeat every 50 ms, which doubled the idle traffic. That buys nothing here: the worst case is a death just after a heartbeat, at any interval. It stays at 100 ms.

## The rules

- **A node states its own patience,** in each heartbeat. Guardians go by that, so both kinds of node can share a volume.
- **It must have fallen silent on the disk and the network at once.** The prototype shortened `--fence-after`, and with it the time of a node that had lost only the disk. A node that has once answered without the disk keeps the patience
  of a failover. Otherwise one lost packet in a minute of failover would fence it.
- **A late node asks for more:** 100 ms plus four times its recent lateness. Its guardian allows as much for its own, which covers a switch that stalls for everybody. Without the first, the test of a node that is starved more and more fails, and so does that of overloaded processors (two of 256 fenced).
- **Never in times of [unrest](crowds.md), and not while a node mounts or leaves.**
- **A partition ends early only if it is clean:** each loser has itself reported, after five turns of its event loop, that it reaches nobody of a side with at least half of the members. One cut link, or a failure of the whole network, keeps the 2 s.
  The prototype had a node evict itself when four neighbours did not answer, which in a nearly even split cost the winning side nodes.

## What it gives

64 nodes on 32 idle cores, `farm` at 40,000 a second, two victims whose supervisors go with them. One run of each fault; ms from the fault. No answer was wrong, and nobody else was suspected.

| | suspected | fenced | gone | longest wait in the next 10 s | of those, where the dead had never been |
|---|--:|--:|--:|--:|--:|
| `kill -9` | 12 | 221 | 419 | 487 | 100 |
| pause | 237 | 344 | 442 | **520** | 223 |
| power cut | 210 | 332 | 412 | **508** | 313 |
| partition | 116 (survey) | 337 | 790 | 839 | 267 |

The recoveries end within their 450 ms. **The longest wait misses 0.5 s by up to 20 ms,** since the calls that have piled up take 70 to 100 ms more on cores that are nine tenths busy. A lease of 200 ms would most likely meet it, and would outlast no lost heartbeat.

The cost of the shorter lease, with the kernel's gates in place. `farm` flat out for 5 s, two runs each:

| | operations a second | idle cores |
|---|--:|--:|
| no `--rejoin`, 500 ms | 71,600, 76,700 | 0.16, 0.15 |
| `--rejoin`, 500 ms (`--fence-after 600ms`) | 68,900, 69,800 | 0.16, 0.17 |
| `--rejoin`, 250 ms | 67,200, 67,400 | 0.16, 0.16 |

So 250 ms costs 3% of the rate, and takes 250 ms off every death. No lease lapsed. It is the default.

## What went wrong on the way

- **The notice was counted from the wrong view.** A recovery ended 180 ms after the *latest* view before the fence, not after the one that began the suspicion. With 700 ms in hand nobody had seen it. When a rack died, it added 138 to 201 ms to each recovery.
  A node now remembers since when each suspect has been one, and starts again if it has skipped a view.
- **A death between a heartbeat and its announcement** took 536 ms, in one seed of 24. The lease is then counted from the watcher's first look, which came on a grid of 50 ms. The first guess was the opposite case, an announced heartbeat that never landed; that was mended too, and was not it.
  A watcher now looks at the very moment that a heartbeat is overdue. Each announcement puts its alarm off, so this wakes no idle node.
- **Four times the lateness was too little** without the 100 ms: a node that had just been paused for 200 ms was fenced in a pause of 350.
- **A healthy node was fenced while it mounted,** when 256 processes started on three cores. It logged nothing for 1.8 s, most likely because its thread was in the kernel. Lateness gives no warning of the first such stall, so a node now says beforehand that it is going to mount.
- **Then a node that was paused just after it had mounted got 3 s,** since its last heartbeat still asked for them. It now sends another at once. The test for that found that a heartbeat off the grid could be announced up to 50 ms late.

## Busy nodes

For a while [only idle nodes asked for this](../bugs/an-early-fence-cost-jobs.md), so two silent nodes of a working farm cost the others 3.2 s. Now that locks are retained and changes have receipts, busy ones ask too.
The feature `retained-locks` stands for both, since a node that knows it also leaves receipts.

A busy node is the likeliest to stall, and its lateness gives no warning of the first stall. From outside it looks like one that is stopped. So the guardian asks its watchdog, which has the highest priority and wakes when the lease ends,
just as the suspicion begins. If that says that the node lives and is not stopped, the node gets the usual 3 s. The question runs beside the node's own last third, so it delays no fence.

| Other ways | Why not |
|---|---|
| Fence early only if the machine takes no connection, or the watchdog says "stopped". | Safer still, but a frozen container, or a stop of all the mount's processes, would cost 3 s. |
| A second thread writes the heartbeats. | A hung node would then never be fenced. |

Six nodes under `farm`, where ten times one node's thread got no processor for a second. Without the question, six were suspected and all six fenced. With it, nine were suspected and none was fenced. [after-a-fault](after-a-fault.md#once-busy-nodes-are-fenced-early) has the waits at 64 nodes.

The price: a node whose thread hangs costs 3 s, where an idle one cost 0.5 s. And a machine that gives even the watchdog no processor for 0.1 s still loses its node, though no job.

## Not built

- Fencing early only if somebody waits. It would spare idle farms a fence, but every kind of wait would have to say so, and at 40,000 operations a second somebody always does.
- A shorter lease during a survey, which would take about 150 ms off a partition.
