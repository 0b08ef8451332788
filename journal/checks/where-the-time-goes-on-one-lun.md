# Where the time goes, on one LUN

[The run on eight LUNs](where-the-time-goes.md) found six times the limit, with calls that wait for their own node's thread. This one is of older code, on the one LUN that ships, and waits for round trips.

A 32-core machine had left three questions open:

1. **Where does the time of `farm` go** on 64 nodes, with `--rejoin`, 200 TB, from cold: paced at 40,000 operations a second, and flat out?
2. **Does it stay right and alive** for a quarter of an hour, while real machines fail at peak traffic?
3. **Where are the limits,** at 256 and 1,024 nodes, and what breaks there?

This page answers the first. A tester (a model) ran `161dce14`, each setting once, as ordinary users, with journals of 64 MiB.

**Flat out, the job takes 3.4 times the limit. It mostly waits for round trips in a row. Paced, its tail is a second collapse, within single nodes.**

**These machines' speeds vary, and their network is a tunnel that runs on their cores.** Nodes had machines of 4 cores, and the disk, in memory, one of 8.
Hosts withheld from none to 75% of a machine's time, and that changed by the minute. Trust counts and shares more than rates.

## The limit

`allmend disk bench` from 16 machines read 702 MB/s and wrote 460. It made 74,000 small reads a second at 3.3 ms, and 137,000 at 7.5 ms. An idle read took 1.3 ms.

The job is **the first million operations.** It needs at least:

| | Counted as | Time |
|---|---|--:|
| **Reading** | 1,445 different assets of 45 KB on each node, and 15,000 polled frames: 5.2 GB | **7.4 s** |
| Processors | 217 µs each (the floor of FUSE, TCP and the disk with nothing on top), on the 39 cores that hosts and tunnels left | 5.6 s |
| Commands | one for each change, write and first read: 0.3 million | 4 s |
| Writing | 15,000 frames and scratch files: 1.2 GB | 2.6 s |

Paced, the limit is the schedule, 25 s, with waits of one or two round trips.

## The table

Phases give the seconds until half of the machines, 90% and the last had finished. Each load lasted 60 s.

| | Flat out, 32 jobs a node, 16 machines | Paced, 16 machines | Paced, 32 machines |
|---|--:|--:|--:|
| **A million operations** | **25.1 s** | **33.9 s** | **25.4 s** |
| The limit | 7.4 s | 25 s | 25 s |
| Operations a second, over 60 s | 47,000 | 33,000 | 39,400 |
| Mount | 1.1, 2.0, 2.1 | 0.7, 0.8, 0.8 | 1.6, 1.8, 2.0 |
| Make the files | 22, 30, 33 | 11, 14, 15 | 16, 26, 34 |
| **Its share of the million** | **24, 40, 48** | **31, over 60, over 60** | **25.0, 25.4, 42.5** |
| Audit | 11, 13, 13 | 6, 8, 12 | 10, 13, 14 |
| Unmount | 1.4, 2.5, 2.6 | 1.5, 1.7, 1.7 | 1.6, 2.5, 2.7 |
| `fsck` | 1.3 | 1.1 | 1.1 |
| An operation: typical, slowest 1% | 1.3 ms, 0.62 s | 188 ms, 40 s | 9 ms, 8.9 s |
| A mutation | 92 ms, 1.2 s | 414 ms, 41 s | 164 ms, 10 s |
| Longest wait; calls over 30 s | 4.9 s; 0 | 72 s; **1,252** | 59 s; **252** |
| *The machines' time, in the first* | *34 s* | *55 s* | *26 s* |
| Computing: nodes | 31% | 35% | 19% |
| Computing: jobs | 9% | 12% | 7% |
| Sending: the tunnel | 24% | 23% | 20% |
| Withheld by the host | 15% | 14% | 19% |
| Idle | 19% | 14% | 32% |
| *What calls waited for, then* | | | |
| Lookups | 27% | 11% | 18% |
| Changes, reads and writes | 35% | 8% | 22% |
| The kernel's lock of a directory | 24% | 2% | 16% |
| Attributes and ACLs | 9% | **70%** | 31% |
| The read gate, for a lapsed lease | 0 | 4% | 8% |
| Running, or ready to | 4% | 4% | 5% |

The machines' time is from `/proc`. The waits are from the kernel stacks of the driver's threads, sampled four times a second. Paced waits count from when work was due.
By `perf`, a node's time is 50% its own code, 16% FUSE, 7% TCP and 27% other kernel work. No function of its own has over 6% of that code's time.

**On disk.** The disk's process used 1.1 of 8 cores, and its tunnel 1.4. A command's time is the link's queue: at 43,000 commands a second, a bare round trip took 9 to 14 ms on most machines.

### Disk or peers

This is from the run with `--count-waits` and 8 jobs a node. One cost for a disk command (7.7 ms) and one for a message (3.05 ms) fit the nodes' own times of lookups, creates, writes and unlinks within 10%. Renames took 38% more.

| In a row, on average | Writes | Reads | Messages | Took |
|---|--:|--:|--:|--:|
| lookup | 0.03 | 0.31 | 2.5 | 10 ms |
| create | 3.0 | 3.4 | 3.0 | 65 ms |
| write | 1.9 | 2.0 | 1.8 | 39 ms |
| rename | 3.6 | 4.2 | 5.9 | 108 ms |
| unlink | 3.1 | 3.4 | 2.8 | 63 ms |

| Share of the jobs' time | |
|---|--:|
| Messages of lookups | 30% |
| Other messages | 8% |
| Reads within changes: read-backs, and the read before a change | 15% |
| Writes | 14% |
| Reads of inodes and data | 13% |
| Other time in the node | 8% |
| In the kernel, or running | 12% |

### Why the last were last

- **Flat out: slower machines.** Hosts withheld 2.0 and 1.8 of the last two's 4 cores. They made 1,570 operations a second, and the best 3,790. All had the same work.
- **Paced: a slower machine falls behind, and its backlog feeds itself.** An operation there took 7 to 14 requests for attributes and ACLs, against 3 on the others.
  Two machines that kept 88% of their time stayed at 960 and 1,330 a second, of the 2,500 asked. Flat out they made 2,140 and 2,690. Both had 3,000 threads and more waiting, since the driver adds one for each late step.
- **Waiting for others.** On 32 machines two fell behind, and each of the others had a wait of 5 s or more. The few logged waits were for `frames/` and logs, so I guess that the slow ones held those.

## What would gain most

The shares are measured. The gains are estimates from them, and none was tried.

1. **Fewer messages in a row for a cold lookup: up to 30% of the jobs' time.** A free lock takes four. Grants in two hops would win about half. Group locks that bring the inodes could win nearly all, and most of the 13% of reads.
2. **Take the read-back and the read before a change out of a call's path: 15%, and more.** They are half of each change's disk waits (`journal/src/ring.rs:207`, `fuse/src/calls/takeover/risks.rs:30`).
   They are about 0.4 of an operation's 1.1 commands, on the link that is the limit. And the kernel holds the directory's lock all that time, which is 24% with 32 jobs a node. Reading back later weakens the promise about lost writes.
3. **Keep a late node's cost level: 70% of the paced waits on 16 machines, and 31% on 32.** This is the long tail. Volumes without ACLs would remove half of those requests.
   The rest needs a timeout that outlasts the node's own queue, or the first request for a directory answered ahead of that queue.

**Beyond 64 nodes, end the sweep's broadcast first** (`fs/src/held.rs:56`). With its answers it was 11% of all messages at 64 nodes, and 43% at 256.

## Every run

| Nodes, machines | Load | Operations/s | p99 | Over 30 s | |
|---|---|--:|--:|--:|---|
| 64, 16 | paced | 36,400 | 31 s | 24 | **Spoiled:** a program that I left took time on six machines. |
| 64, 16 | flat out, 8 jobs | 30,300 | 156 ms | 0 | One machine lost 65% to its host. |
| 64, 16 | paced | 33,000 | 40 s | 1,252 | |
| 64, 16 | flat out, 8 jobs, `--count-waits` | 25,700 | 195 ms | 0 | |
| 64, 16 | flat out, 32 jobs | 47,000 | 623 ms | 0 | 57,000 in its last 10 s |
| 64, 32 | paced | 39,400 | 8.9 s | 252 | |
| 64, 32 | paced, warm, 850 s of faults | about 37,000 | | 3,730 | A dead machine's driver does not return. |
| 256, 32 | flat out, 8 jobs; 72 nodes lost | 19,400 before that | 893 ms | 673 | |
| 1,024, 64 | 3,072 a second, `--scale 0.1` | 2,570; useful 280 | 30 s | 5,000 | |
| 1,024, 64 | the same | **did not start** | | | I began it while eight drivers of the last still hung. |
| 1,024, 64 | the same; 80 nodes lost | 2,380; useful 580 | 23 s | 7,127 | |

No answer was wrong, and `fsck` was clean on every volume. A driver with a hung call skips its audit.
