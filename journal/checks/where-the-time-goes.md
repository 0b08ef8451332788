# Where the time goes

**The question,** written before the run: at full size, how far is `farm` from what the hardware allows, and do its machines compute, or wait?
One machine cannot say, since there every wait is a wait for a processor. All earlier runs on separate machines stopped at the link of their one disk. Eight LUNs on eight machines should lift that limit.
The smallest cluster for it has 64 hosts, as the user's farm does, with 1, 4 and 16 nodes on each.

**At 64 nodes `farm` takes six times its limit, and calls mostly wait for their own node's one thread.** The rate is level up to 256 nodes, falls at 512, and 1,024 nodes do not start.

## The table at `88b82143`

Flat out and from cold, with `--rejoin`, once each. No answer was wrong, nobody was fenced, and `fsck` was clean. `farm` has no end, so the job here is a share of operations for each node, and a host that has made its share goes on working.

| | 64 nodes | 256 nodes | 512 nodes |
|---|--:|--:|--:|
| Jobs at work on a node | 8 | 4 | 2 |
| The share, operations for each node | 12,500 | 6,250 | 1,250 |
| **The limit, s** | **2.2** | **4.2** | **3.6** |
| **The work: half, 90% and the last of the hosts, s** | **10.5, 12.7, over 30** | **18.6, 21.3, 34.8** | **18.2, 21.8, 24.4** |
| Mounting, s | 0.5, 0.7, 0.8 | 5.5, 5.7, 5.9 | 10.2, 11.2, 11.5 |
| Leaving, s | 0.6, 1.0, 1.3 | 5.9, 5.9, 15.9 | 22, 22.9, 23.5 |
| Operations a second, over the whole run | 90,500 | 94,200 | 33,800 |
| One operation: median and p99, ms | 0.36, 47 | 0.70, 83 | 0.81, 614 |
| One mutation | 16, 69 | 29, 130 | 23, 2,130 |
| The hosts' cores: computing (nodes and jobs) | 20% | 31% | 23% |
| ... sending (the tunnel, and the kernel's workers) | 26% | 33% | 32% |
| ... idle | 48% | 29% | 42% |
| Calls wait for: their node's thread | **67%** | **47%** | 20% |
| ... a lock | 21% | 25% | 23% |
| ... a peer's answer | 6% | 11% | **46%** |
| ... the disk | 6% | 16% | 11% |
| Requests, messages and commands for an operation | 5.1, 2.3, 1.0 | 5.9, 3.4, 1.4 | 7.1, 10.2, 2.9 |
| ... of those messages, the sweep's broadcast | 0.07 | 0.34 | 2.9 |
| Why the last tenth were last | Slower machines: 0.68 cores withheld against 0.01, and 7.6 ms to the disk against 1.8 | The same: 0.49 cores, and 10.6 ms against 6.2 | More work, a little: 15% more messages. All waited for others. |

The shares of time are measured up to the 90% at 64 nodes, and over the whole 40 and 30 s of the others. The last host of the 64 had made 95% of its share when the run ended.

**The limit** is the largest of three, each with the events that an operation takes today. So a design with fewer events has a lower one.

| Seconds that the share needs of | 64 nodes | 256 | 512 | Counted from |
|---|--:|--:|--:|---|
| Round trips in a row | 2.2 | 2.7 | 2.2 | 1.06 ms for each grant and read, and twice that for a mutation, divided by the jobs |
| The LUNs' links | 1.6 | 4.2 | 3.6 | 65,000 commands a second for each of eight, measured with `allmend disk bench` from all hosts. They also carry 820 MB/s each. |
| Processors | 0.7 | 1.4 | 0.5 | 217 µs for an operation if the node's own code were free, on 256 cores |

**The main job itself,** at 40,000 a second on 64 nodes, with all processes of two hosts stopped after 15 s: the rate held, and the hosts made their 20 s of work in 20.0, 20.1 and 20.2 s. They were 69% idle.
The median was 1.3 ms and the p99 54 ms. The longest wait was 0.79 s, and 0.30 s for untouched files.

## What stands in the way

1. **One thread does all of a node's work, and an operation costs it 450 µs.** At 64 nodes a node used 0.64 cores while half of its host was idle. Nearly two thirds of the hosts' busy time is in the kernel, and each message is a `write` of its own (2.27 for 2.26).
   So fewer requests and messages come first, and then sending on another thread.
2. **Beyond 256 nodes each node is cold for longer, and owners jam.** Reads for an operation rise from 0.65 to 2.2, since each node fetches each asset for itself. Nearly half of all waits are then for peers.
3. **Heartbeats grow with nodes times LUNs.** Each one reads every further LUN's tick, and waits for the slowest. With eight LUNs 1,024 idle nodes send 92,000 commands a second.

## 1,024 nodes do not start

| | Default timeouts | Heartbeats of 250 ms, suspicion after 750 ms, fences after 3 s |
|---|--:|--:|
| Mounts that succeeded | 671 | 966 |
| Paths to a LUN that were given up | 3,000 | 3,200 |
| Nodes fenced, with no fault injected | 866 | 55, and then about 480 as the run was being ended |

No load had begun in either. In the first run the tunnel of LUN 0 stood at 0.8 cores with only 60 MB/s, and those of the other LUNs at 0.6: small packets fill it. Sessions fell silent, logged in again, and so added to the queue.
After three minutes a survey took late answers for a split network, and **one verdict evicted over 550 nodes.** That is ours: a shortage must not be taken for a partition. It was not traced further. The volumes of these two runs were not checked.

With one LUN, 1,024 nodes of `da52e03c` [had mounted in 24 s](../decisions/many-machines.md#1024-nodes) on such machines. Whether the LUNs or the newer code make the difference was not tried.

## Method

64 hosts and 8 machines for the LUNs, each a virtual machine of 4 cores under Linux 7.3. Their network is a tunnel that runs on those cores, so it is slower and dearer than a real one, and their speeds differ by up to a factor of two.

    scripts/hosts lun                                        # on seven machines, with DISK_SIZE=25T
    scripts/hosts disk 64 LUN0 LUN1 ... LUN7                 # on the eighth
    scripts/hosts part $I/64 1 LUN0 --threads 8 --warm-up 0s -d 30s
    scripts/hosts verdict LUN0; scripts/hosts-meter table hosts 12500

The cores' time is from `/proc`. What calls wait for is `allmend top`'s sampling, on every node. A first run of 512 was lost to a timer of the run before it, which killed two hosts. The cluster took 137 core-hours.
