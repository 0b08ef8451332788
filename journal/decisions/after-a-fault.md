# Where the time goes after a fault

## The problem

With `--rejoin` at 40,000 operations a second on 64 nodes, two deaths should cost no wait over 0.5 s, and none over 50 ms for untouched files. Kills cost 0.9 to 1.9 s, and nobody knew why.

The floor is 450 ms from the last heartbeat: a lease of 250 ms and its margin. For an untouched file it is the roll call's verdict on a silent keeper, three or four rounds of at least 8 ms.

## The trace

A throwaway build logged each view, and each call, request, wait for a lock or a peer, downconvert and takeover that was slow, on one clock. A script gave each of the bench's slow calls its longest request.

    allmend measure --rejoin --fault kill --every 5 --down 2 -- --rate 40000 --warm-up 6s -d 10s

On 32 cores whose host was busy. Three of six runs had fallen behind by seconds before their first fault, and are left out.

| ms after the fault | four kills | two pauses of 2 s |
|---|--:|--:|
| both suspected | 10 to 23 | 238, 244 |
| both gone from the view | 392 to 451 | 439, 447 |
| the successors serve | 584 to 742 | 2,179, 2,286 |
| the longest wait | 291 to 1,452 | 567, 1,720 |
| which ended at | 1,117 to 2,319 | 610, 4,274 |

**The recovery was at its floor. The longest waits began after it, once the successors served.** I had looked for locks that the dead held, and for a second death when the bench replaces a barred mount. There was neither.
The slow requests were lookups that waited for no lock and no peer.

## A successor's first seconds

Six nodes with warm caches showed the same on one busy machine. A successor did three things for each inode that it had inherited, and fell behind its own jobs:

| It did | Now |
|---|---|
| One call of its own, through a pool of threads, to see the inode's mode at its first use. Another for each directory, to expire its names. | One call does both for 2,048 inodes, before any program is let in. |
| It fetched two locks for every directory at once, and climbed to the root from each. After any half-made change it walked to each, on a new thread. | Working and open directories come first, any other when a call names it, and the rest at 400 a second. Only a failed `rename` causes walks, in its two directories. |
| It said that it served, and then kept every path waiting 200 ms for its predecessor's late replies. | That time counts from the predecessor's end, and so mostly passes during the join. |

Two stalls of a new member, which keeps locks for others at once, went too. Its probe of the kernel, which forks, comes before the join. And its table of descriptors is grown before there is a second thread.

| Six nodes at 3,750 a second, two killed; one run each, at a load of 400 | before | after |
|---|--:|--:|
| the successors' slow requests and waits within 3 s of the kill | 2,255 | 63 |
| the longest wait, ms | 2,916 | 1,001 |
| which ended at | 3,800 | 1,016, before they served |
| the successors serve after | 783, 907 | 1,293 |

So a successor serves later, and then keeps up. The parts were not measured one by one, **and 64 nodes were not measured again.**

## Untouched files: still missed

Ten nodes at 1,500 a second on two cores, two paused, five times. In four the longest wait was 439 to 505 ms, and that for an untouched file 116 to 310. In the fifth the machine starved a third node.
Those calls wait for cold locks whose keepers are silent, or have just joined. Rounds were 8 to 27 ms long, and up to 49, since nodes on busy cores do answer that late.

| Tried or weighed | Outcome |
|---|---|
| Rounds that shrink by half in 3 s ("Let the roll call's rounds shrink by half in 3 s") | 12 simulated nodes that stall for up to 100 ms went on making 8 needless takeovers a second, where they had made none. It helps only just after a rush. Reverted. |
| Telling other nodes of a verdict | At this load each meets the silent keeper within about 25 ms by itself. Not built. |
| A heartbeat every 50 ms on a busy node, and a lease of 200 ms | A silent node is suspected after 250 ms and has a notice of 180, so that gains 20 ms. Not built. |
| A node keeps no locks until it serves | It needs a new state in the view. Not built, and the next thing to try. |

## Barred jobs

`torture --rejoin --nodes 17`, on four to six cores of a machine with a load of 120 to 440. Each victim is hit about once in a second of its life, so a render meets several faults.

| Build | fences and kills | renders that met one | failed | an old page | not durable | half made |
|---|--:|--:|--:|--:|--:|--:|
| before | 162 | 191 | 9 | 4 | 5 | 2 |
| before, with the successor above | 374 | 484 | 31 | 18 | 11 | 8 |
| 1 and 2, unoptimised | 328 | 375 | 16 | 1 | 10 | 7 |
| 1 to 3 | 371 | 524 | 43 | 12 | 24 | 16 |
| before, sharing its cores with the next row | 438 | 330 | 51 | 28 | 13 | 14 |
| 1 to 3 | 429 | 316 | 67 | 23 | 22 | 26 |
| 1 to 4, unoptimised | 327 | 307 | 29 | 6 | 13 | 16 |

No job lost anything in silence, no mount hung, and no upgrade failed a job. **The aim of 1% is missed, and these runs show no gain.** Load decides more than the build does.

1. The watchdog lists the files whose pages it could not drop in time. One dirty page had counted against every mapper of a changed file.
2. A write to a file that has long been open is committed at once, and not after 5 ms.
3. A change that has waited for the disk is not begun if the node has stopped meanwhile.
4. I took 1 for the cause of all old pages, and they stayed: whole nodes at a time, after cuts and pauses only. One way to that: a heartbeat whose answer came after the fault gave a lease that was already over, and that erased the watchdog's evidence. It no longer does. The six of the last run were not traced.

In the pair that shared its cores, the new build has more changes in doubt. It also has creates and renames that skip their lookup. A guess, not checked: that lookup used to wait for a silent owner before anything was begun.

What is left is a change under way, which fails since nobody knows whether it landed. To get under 1%, a successor must find out, from the end of its predecessor's journal and from the owner's receipts, and carry out again what did not. [It now does](../bugs/a-change-under-way-failed-its-job.md), by another route.

## Once busy nodes are fenced early

64 nodes at 40,000 operations a second on 32 quiet cores, before and after [that change](early-fences.md#busy-nodes), in turn. Each cell has the longest wait in ms, and then that for untouched files. No answer was wrong.

| | first run | second | third |
|---|--:|--:|--:|
| stopped, before | 10,040; 10,040 | 3,550; 276 | 3,280; 327 |
| stopped, after | 5,680; 5,680 | **505**; 191 | **497**; 197 |
| killed, before | 955; 285 | 790; 368 | 926; 335 |
| killed, after | 5,220; 5,220 | **588**; 267 | **598**; 396 |

In the first runs the host withheld 17 to 31 core-seconds. `farm` takes no advisory lock, so it met no retained file. A loss of power, a cut and a full volume were not measured at this size.

**The 0.7 s after a kill was the lease.** A busy node had stated 500 ms along with its patience. Now every recovery ends 430 to 450 ms after the last heartbeat, of which the fence and the replay are 12 to 60 ms.

**The seconds near saturation are a backlog.** In the bad runs the dead were recovered as fast as in the others, what they had cached waited 0.6 to 0.7 s, and it was untouched files that waited 5 s. The machine carries 51,000 to 66,000 a second at best.
A jammed directory is the guess, and was not traced.

**The rest is the moving of lock tables.** A throwaway build logged each view, and each slow lock, call, takeover and stall of a thread, on 12 nodes at 1,500 a second with a development build and four shared cores.

- Each change of members moves every partition that has the node among its three keepers, all at once. Such a takeover took 30 to 75 ms, and no lock of its partition is granted meanwhile.
- A death causes that twice, at the suspicion and when the successor joins. After a pause of 2 s, untouched files waited up to 196 ms at the return, and up to 144 ms at the death. I had looked only at the death.
- After a kill the successor joins 10 ms after its predecessor has gone. So that second wave meets the calls that have piled up, which most likely is why a kill costs 90 ms more than a pause.
- I had guessed that a successor's thread stalls while it keeps locks. The longest stall seen in that second was 27 ms.
- With five times as many partitions for each node, the waves were longer. A small cluster on a volume of 256 slots is like that.

Nothing was built for this. The thing to try is that the old keepers go on granting until a newcomer has its table, so that a join stops no partition.

### An overloaded disk

Eight nodes at 800 a second, with `--disk-cap`, two of them stopped. The load is more than either disk carries.

| Commands a second | Suspected after | Fence | Slot lock | Replay | Gone after |
|--:|--:|--:|--:|--:|--:|
| 1,200, at the first fault | 0.3 s | 0.9 s | 0.2 s | 0.8 s | 2.8 s |
| 1,200, 8 s later | 1.4 s | 3.9 s | 1.1 s | 2.0 s | 9.3 s |
| 600 | 1.4 to 2.2 s | | | | not within the pause of 3 s |

**So heartbeats and fences are not prompt on a full disk.** They overtake bulk data only in their own node's queue, and then wait at the array behind every other node's. A recovery is a dozen or more commands in a row, and silence is counted only while the guardian's own heartbeats succeed.
No healthy node was fenced. The cure is for nodes to keep the array's queue short, by sending less when their heartbeats are late. That was not built, and a full link was not tried.

### A nearly full volume

The waits of over 2 s did not show with 16 nodes at 1,500 a second and no fault. At 95% full the longest was 60 ms on 200 TB, and 22 ms on 40 GB. They remain untraced at 64 nodes.
