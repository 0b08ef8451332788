# The faster system on separate machines

**The questions,** written before the run. On one machine every wait is a wait for a processor, so it cannot answer them:

1. With fewer round trips in a row, how far is `farm` on 64 cold nodes from the hardware's limit?
2. At 40,000 operations a second, do calls still wait for over 30 s?

The smallest cluster for them is that of [the last table](where-the-time-goes-on-one-lun.md): 16 hosts of four cores with four nodes each, and a disk on a machine of eight.

**Both aims are missed.** Flat out the job takes 2.6 to 3.8 times the limit, where 2 was the aim. Paced, the longest wait was 9 to 38 s, where 1 s was.
But the farm no longer collapses: it held 38,000 to 40,000 a second in all three runs, and before it fell to 16,000 to 33,000. **What stands in the way is now the hosts' processors,** and no longer round trips.

*Before* is 5d4ea73c, and *after* 01d1594c. They ran in turn, from cold, with `--rejoin`, for 30 s each. No answer was wrong, and `fsck` was clean every time.
**These machines' speeds vary by the minute, and their network is a tunnel on their own cores.** So the flat-out rates prove no gain: the best run of all was the first, of the old code.

## The limit

The job is the first million operations, which read 5.2 GB. `allmend disk bench` from all hosts read 672 MB/s, wrote 471, and made 91,000 small reads a second. So **the limit is 7.7 s.** Paced, it is the schedule's 25 s.

## Flat out, 32 jobs a node

| | Before | After |
|---|---|---|
| Operations a second | 58,852 / 34,751 / 33,336 | 34,132 / 49,331 / 42,082 |
| A million at that rate, in times the limit | 2.2 / 3.7 / 3.9 | 3.8 / 2.6 / 3.1 |
| Half of the hosts have made their share, s | 16.8 / 28.4 / 29.1 | 28.3 / 20.6 / 23.1 |
| 90% have | 21.5 / over 30 / over 30 | over 30 / 22.1 / over 30 |
| The last has | 22.4 / over 30 / over 30 | over 30 / 28.7 / over 30 |
| An operation: typical, ms | 3.9 / 2.2 / 2.3 | 1.3 / 2.2 / 2.3 |
| ... the slowest 1% | 291 / 565 / 598 | 737 / 447 / 500 |
| A mutation: typical | 53 / 160 / 152 | 156 / 96 / 112 |
| Messages for an operation | 2.23 / 2.91 / 2.90 | 2.60 / 2.15 / 2.40 |
| Disk reads | 0.59 / 0.63 / 0.69 | 0.45 / 0.41 / 0.46 |
| Disk writes | 0.34 / 0.32 / 0.33 | 0.28 / 0.27 / 0.28 |

An earlier run of the new code, which its script cut off from the series, made 42,059. All hosts had mounted within 1.6 s in the runs that were looked at.

## At 40,000 a second

| | Before | After |
|---|---|---|
| Operations a second | 15,859 / 17,236 / 32,672 | **40,098 / 40,081 / 37,805** |
| Half, 90% and the last of the hosts, s | all over 30 / all over 30 / 28.7, over 30, over 30 | 25.0, 25.0, 25.0 / 25.0, 25.2, 25.7 / 25.1, 28.4, over 30 |
| An operation: typical | 4.5 s / 5.5 s / 0.93 s | 11 ms / 22 ms / 133 ms |
| ... the slowest 1%, s | 38 / 28 / 18 | 1.3 / 4.6 / 15 |
| Longest wait, s | 52 / 49 / 34 | **9.3 / 17 / 38** |
| Calls that count as hung | 1,517 / 8 / 0 | 0 / 0 / **7** |
| Requests for an operation | 16.0 / 15.4 / 10.2 | 6.1 / 6.2 / 7.1 |
| Messages | 12.7 / 10.5 / 3.7 | 2.2 / 2.2 / 2.9 |

Waits count from when the work was due. The changes were measured only together here.

## Where the time goes now

Of the hosts' 64 cores, by `/proc`, in the three runs of the new code:

| | Flat out | Paced |
|---|---|---|
| Computing: the nodes | 19 to 23 | 20 to 23 |
| Sending: the tunnel | 14 to 15 | 14 to 15 |
| Other work, the jobs among it | 6 to 8 | 8 |
| Withheld by the machines' hosts | 5 to 9 | 4 to 8 |
| **Idle** | **1 to 2** | **4 to 7** |
| Not accounted for | 10 to 19 | 6 to 10 |

| What calls wait for, by `allmend top` | Flat out | Paced |
|---|---|---|
| Their node's processor | 61 to 81% | 87 to 93% |
| The disk | 8 to 19% | 5 to 6% |
| A lock | 6 to 9% | 2 to 4% |
| A peer | 5 to 11% | 0 to 3% |

**The last were slower machines.** In the worst paced run the last tenth had 1.6 of their 4 cores withheld, and the first half 0.2. A round trip to the disk took them 78 ms against 28. In one flat-out run the last tenth had lost no more than the others, and no cause was found.

An operation costs the nodes 470 to 560 µs, and the tunnel 300 to 400. To reach twice the limit on these machines, the sum would have to fall by a third. That takes fewer than six requests for an operation, for which [no exact way was found](../decisions/slices.md), or [faster code](../decisions/one-unit-of-code.md).
And a host that is below the paced rate builds a backlog however well it works that off.

## Method

    scripts/hosts disk 64
    scripts/hosts part $I/16 4 DISK --warm-up 0s -d 30s --threads 32      # or --rate 40000
    scripts/hosts verdict DISK; scripts/hosts-meter table hosts 15625

The cluster took 30 core-hours, of which a quarter went on a mistake in the script.
