# A load driver that charges a stall fully and does not spread it

## The problem

The figure that matters most is the longest wait for files that a dead node never touched. A driver can
falsify it both ways. If jobs share threads, a job stuck on a dead node's file delays others, and the file
system is blamed. If waits count from when a call was made, a freeze is charged to one call a thread and
vanishes from the percentiles. The driver also shares its cores with 64 nodes.

## Options

The first three were rejected on paper; only the last was built.

| | Why not |
|---|---|
| A fixed pool of threads | The hottest shot takes 17% of tasks. Once it stalls, 256 threads are all caught within about a second. |
| A thread for each of the 3,000 jobs | A job stuck in one directory holds up its own later calls in others. Soon every job is stuck, and nothing is left to observe the untouched files. |
| A task as the unit, its 67 calls back to back | Charging all from the task's due time makes a 2 ms p99 meaningless. Charging only the first hides a freeze 67 times over. |
| **Steps of one directory, each with its own due time, on a pool that grows** | Chosen. |

Workers take numbered tickets and sleep until they are due, so there is no dispatcher and one wake-up a step. A
5 s stall of all shots would need some 15,000 threads, so past 1,024 stalled steps, further ones queue behind
those already stuck in the same directory.

## What it costs

On tmpfs, 64 names for one directory, 32 cores, runs of 3 to 5 s with other work on the machine. The cores
include tmpfs's own work and checking every byte.

| `farm` | p99 | cores |
|---|---|---|
| at 40,000 a second | 0.26 ms | 0.7 |
| at 400,000 (3.8 GiB/s read) | 0.28 ms | 7.6 |
| flat out: 1,657,000 | 0.18 ms | 23.5 |

At 400,000, about a quarter of the profile is switching threads in and out of their sleeps, and about a tenth is our
own code. Letting a worker that has just finished take the next due ticket would save most of the first, but needs a
second mechanism to notice a sudden stall. Not done; it is the place to look if the driver is ever the limit.

To see whether a stall spreads, we put the hottest asset directory on a FUSE mount of its own and stopped that for
5 s, at 40,000 a second. The pool grew to 1,049 threads. Calls in other directories waited at most 20 ms during
the stall, and 75 ms while the backlog drained, on a busy machine.

## Wrong guesses

- **The first runs showed 20 ms stalls on tmpfs,** with a p99 of 6.5 ms for open. They came as the jobs opened their
  logs: when a threaded process outgrows its descriptor table, the kernel waits for an RCU grace period, and so does every
  other open. Growing the table once at the start took the longest wait from 25 ms to 7 ms, and the threads from 297 to 80.
- **A file lease looked like an easy way to stall one file.** With thousands of waiters, other directories waited
  4 s and we suspected the pool. The profile showed the kernel spinning on the lease's lock. The test still uses a lease, with
  a few hundred waiters.

## What "touched" means

Counting only files that the dead node wrote would call a rename untouched although the dead node had its directory
cached. Counting every directory on the path would make everything touched, through the root. We count the directory
that a call works in: one bit a directory for each mount, set by any call. The price is that a sibling of a file that the
dead node read counts as touched. Most calls are touched, so the report says how many untouched ones stand behind
each figure. Waits are sorted after the run, which lets one machine's outage sort another machine's waits.

## Frames start empty

200 shots of 500 real frames would be 6.4 GB to write before every run. They start as empty placeholders and
become real as they are published. Listings are full size from the start, but in a short run most frames that are replaced or
deleted in the colder shots have no blocks to free.
