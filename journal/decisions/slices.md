# A node that is behind serves a few threads at a time

## The problem

[A backlog fed itself](../bugs/a-backlog-fed-itself.md). The kernel has one queue, and a node read it in order. With 3,000 threads in it, each request waits about as long as a [gate](gates.md) lasts.
So a thread finds each directory on its path closed again at every call, and sends a `GETATTR` and a `GETXATTR` for it. The ACL is never kept, since the next thread at the closed gate makes the kernel forget it before the reply has come.

A longer timeout is out, since none may outlast the lease. Nor can one start later: it already counts from when the thread runs. What is left is the order of the answers.

## What was tried

One node with `--rejoin`, the disk and the driver share one core, on Linux 7.3. The load is `farm --warm --scale 0.2`, 8 s, with a build at `opt-level = 1`. The machine was busy with other work, so **trust the counts, and not the rates.**
Each figure is one run. *Overloaded* is `--rate 20000`, three times what the core can do, for which the driver starts 6,000 threads.

| Requests for an operation | 600 threads | Overloaded |
|---|--:|--:|
| *With 8 threads, for comparison* | *3.3 to 3.4* | |
| The kernel's order | 5.4, 6.3, 7.0 | 13.4, 13.4 |
| A. Gates first: read ahead, answer directories at once, and queue the rest | 4.3 | 8.8 |
| B. A, and slices of 16 for the rest, in a second queue | 4.2 | 6.0 |
| B, with a first slice for nothing | 4.2 | 9.6 |
| C. One queue, in which a thread waits at its gate too. A slice is 32 of the requests that may wait | 4.9 | 8.4 |
| D. C, but every request counts toward the slice, which is 64 | 4.6 to 4.8 | 4.6 to 5.3 |
| D, and a pause after 8 new slices; after 2 | 4.1; 3.7 | 4.8; 5.3 |
| D, and a slice ends after 20 ms | 4.9 | 4.9 |
| **D, with both:** a pause after 4, and 20 ms; 100 ms | **3.7; 3.7** | **3.5; 3.7** |

In the last two rows' series, the overloaded node made 2,600 operations a second in the kernel's order, 6,300 with the limit in time alone, and 8,100 and 7,300 with both. With 8 threads it made 8,500.
With 3,000 threads flat out, 10.8 requests became 4.1 to 4.2, and 2,800 a second 4,700.

The commits whose subjects begin with "Trial:" have each of these. What was kept is the last row with 40 ms, but no `LOOKUP` waits (below).

## What it gains by itself

Release builds of `915ba09d` and `1d39d8a9`, in turn, on a quiet virtual machine of 32 cores (AMD EPYC). All runs are `farm` from cold with `--rejoin`. No answer was wrong, and `fsck` was clean.

| | Before | After |
|---|---|---|
| *4 nodes on 4 cores, `--scale 0.25 --rate 60000`, 5 s* | | |
| Operations a second | 5,842 / 7,086 / 6,746 | **11,820 / 13,635 / 12,678** |
| Requests for each | 12.9 / 10.7 / 13.0 | **4.8 / 4.1 / 4.6** |
| *64 nodes, flat out, 6 s* | | |
| Operations a second | 32,153 / 31,662 / 33,526 | 31,912 / 33,709 / 34,985 |
| Requests for each | 6.2 / 6.2 / 6.2 | 6.2 / 6.1 / 6.1 |
| *64 nodes, `--rate 40000`, 12 s, a tenth of each core withheld* | | |
| Operations a second | 15,754 / 16,157 / 19,405 | 18,543 / 19,265 / 21,584 |
| Requests for each | 11.2 / 11.2 / 10.1 | 9.7 / 9.6 / 9.0 |
| p99 | 10.1 / 10.4 / 9.6 s | 9.6 / 9.7 / 9.2 s |

The tester's case is one node on one core, at 30% of its rate, whose disk stalls for 7 s. In the last trial's build, it had caught up 5 s after the stall, and its longest wait was 9.3 to 9.6 s.
Beside it, the kernel's order took 10 s, with waits of 14 s. Even at its full rate it would need 3 s.

## What stands in the way

**The aim for the last case was a p99 of 50 ms, and is missed by far.**

1. That machine makes only 32,000 a second flat out from cold, so 40,000 is an overload before anything is withheld.
2. **With 64 nodes on one machine, a backlog still drains at only 60% of the flat-out rate.** The driver's 6,000 threads are 94 to a node, and an operation takes 0.3 s, which is longer than a gate lasts.
   My guess is that they wait for processors and for each other's locks, so that no node's own queue gets long. That was not traced. Eight nodes with 94 threads each, at 80 ms for an operation, took 5.8 requests against 5.2 with 4 threads.
   A cure would limit the slices by how long a call takes. It would have to tell that from a slow disk or a dead node, for which more threads are the cure. It was not tried.
3. No file system can have that p99 under that starvation. All cores are taken at once for 5% of the time, in bursts of 5 to 150 ms, and waits count from when a call is due. By arithmetic, 2.2% of the calls then wait over 50 ms, and the p99 is at least 83 ms.

## Fewer requests: nothing exact was found

One warm node at 625 operations a second, a farm's share, made 4.5 requests for each. The reasons are from reading, and nothing here was built.

| | Requests | Why they stay |
|---|--:|---|
| Directories' attributes | 1.06 | Most directories are used less than once a lease. A shorter window in `timeouts.rs` would lengthen a timeout by a twentieth, and help only the few that are used more. |
| Their ACLs | 1.07 | The kernel forgets the ACL at every renewal. Only a mount without ACLs is spared, and that would be a new option. |
| Files' attributes, for a `stat` or a cached read, and their ACLs | 0.81 | The kernel would show a kept ACL, or cached pages, without asking about the lease. |
| Lookups | 0.38 | They are of absent names and fresh files. To trust a name from its `CREATE` saved 0.5 in a trial on `private`. But a trusted name must be expired before a rename, which takes three requests and a thread, and that is how frames are published. |
| Opens, reads, closes, listings and changes | 1.15 | A reader's `FLUSH` is all that ends the locks which it has taken since its open. |

## Why the others failed

- **A was the obvious cure, and does a third of the job.** In a real backlog the renewals *are* the queue. Six thousand threads are each in the middle of a walk, so to put them first puts nothing first.
  And a thread that waits between two calls on one path pays for the whole path again.
- **C leaked.** Requests for directories that are being changed never wait. They did not count either, so the threads that work there never used their slices up, and some 500 ran at once.
- **A count alone has no feedback.** Once too many slices have begun, the kernel's queue is long, and stays so until all have had their 64 requests. A limit in time ends them just then.
- **An empty queue does not mean that the threads have nothing to ask.** On a shared core they have not run yet. The node began a hundred slices in one turn on the processor, and a request in a slice waited 2 to 10 ms. With the pause most wait under 2.
  `sched_yield` would do without the timer, but would give a render the core for milliseconds. That was not tried.

## What may wait

To hold back a request whose sender sleeps is the same as if that thread had lost its processor just before it sent it. So no rule that rests on the kernel's order is touched: a `RELEASE`, a write-back and a `FORGET` are started as they are read.
But some things are held for a caller for a second, and a wait for a slice can be longer. These never wait:

| | Why |
|---|---|
| A `LOOKUP` | It may have its directory locked, and two rules allow it to be only a second late (`moves.rs`, `refusals.rs`). The trials let it wait. A thread that only looks names up is stopped at the next closed gate, which is just when it matters. |
| A `GETXATTR` | Its thread may be the one whose answer the kernel would keep. |
| A check of a directory that this node has changed within 30 s | Changers are checked with the directory locked, so each would hold it for a whole round. |
| A second try, and the node's own calls | A file is held open for the first, and others wait for the second. |
| Changes, reads, writes, locks and closes | Most hold a lock in the kernel, and some have no sender that sleeps. |

Whoever must hear all that the kernel has queued also waits for the requests that are waiting here (`hear_backlog`). Those who want only closes and write-backs do not (`hear_background`).

## What it costs

- Nothing until 32 requests have come without a gap. Then a lookup in a table for each request, and a timer for each four slices that no request follows.
- A thread that has had no slice lately waits for one round of all the others, where it used to wait a shorter round at each request. So a lone `stat` on a node with thousands of busy threads can take longer than before, though the longest waits of the load itself were shorter.
- A request that has been read cannot be withdrawn by a signal. Its `INTERRUPT` starts it at once.

Of 2,000 seeds of `--syscalls`, three had a rename say `ESTALE`, and one with no node behind. One of the three was read: a second try gave up on [the turn](renames-take-turns.md) after 0.3 s. Those counts cannot show whether slices make that likelier.

## The driver's 10 GB

[An hour's run](../checks/final-runs-after-88b82143.md) was ended because the driver had grown to 10 GB, and its list of long waits got the blame. **That guess was wrong:** after 13 minutes the list can have had only 0.6 GB.
The allocator gives each of 6,000 threads pages of its own, and in huge pages all of that is resident.

| The driver, overloaded, MB after | 1 s | 5 s | 20 s | 60 s |
|---|--:|--:|--:|--:|
| As it was | 1,692 | 3,580 | 5,099 | 6,301 |
| Without huge pages | 415 | 643 | 998 | 1,372 |

So it now gives up huge pages at its 512th paced thread, which leaves every other run as it was. On a local `tmpfs`, where all threads soon have large buffers, 10.4 GB became 4.1, and nearly level after 40 s.
The list would still have had 3.5 GB after an hour, and twice that while it was summed up.
Beyond a million entries, those older than 30 s are now thinned: the longest wait stands for all that ended in the same tenth of a second, follow the same outages, and have the same contact and effect. A test shows that the report stays the same, byte for byte.
One of several drivers cannot do that, since it does not know the others' outages.
