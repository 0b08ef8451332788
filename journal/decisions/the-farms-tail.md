# What `farm` waits for, and why a backlog stays

**The problem.** After [the changes to an operation's cost](cost-of-an-operation.md), three things had no explanation: a p99 of 10 ms at 40,000 a second, where the aim is 2; a backlog that drains slowly;
and runs of the final code that made 58,000 a second where `04489c01` had made 78,000. A fourth was [a bug](../bugs/a-made-name-was-waited-out-as-absent.md).
**All three are explained here, and no aim is met by it.**

*Quiet* figures are from 64 nodes on an idle virtual machine of 32 cores, with Linux 6.18. Its host was not always idle. In two of four series it withheld up to two thirds of the cores for a minute, and one build then made
anything from 3,000 to 65,000 a second. Such runs are left out, by the `steal` column of `/proc/stat`. *Busy* figures are from 16 nodes on four cores of a loaded machine, with Linux 7.3, at a fifth of the size.

## The code had not got slower

On one quiet machine, `04489c01` made 74,885 a second and `2f6aee4f` 74,016. Under `perf` they made 70,451 and 67,851. All of the latter's 474 µs for an operation:

| | µs | Of which |
|---|--:|---|
| The nodes' own code | 176 | The allocator 13, copying 6, the clock 4. Nothing else has over 8. |
| The nodes, in the kernel | 166 | Replies 50, sends 47, `epoll` 18, receives 17, reading requests 12. By kind of work: TCP 61, waking 41, copying 14, switching 13. |
| Their helper threads | 36 | Looks at the callers of hot directories. |
| The driver | 68 | Its own code 8, switching 19. |
| The disk | 24 | |
| Idle | 4 | |

That pays for 4.75 requests, 2.66 messages and 0.46 disk commands, and takes 8.6 switches. So a request or a message costs about 45 µs in all, and **each tenth of one that is saved gains 1%.**
A daemon that does nothing takes 20. The aim of 130,000 leaves 246 µs, and the kernel alone takes 267. So it cannot be met with these counts, however fast the node's code gets.

## The p99 is a chain of slow wake-ups

| Quiet, from cold, one run each | Idle | p99, ms | of mutations | Threads queue for a processor, µs an operation |
|---|--:|--:|--:|---|
| 10,000 a second | 71% | 8.3 | 11.4 | nodes 492, driver 337, disk 30 |
| 20,000 | 36% | 8.8 | | |
| 40,000 | 17% | 15.4 | 21.8 | nodes 394, disk 28; the driver's was not caught |

Over half of the tail is there on a machine that is mostly idle. An operation has about nine wake-ups, so each waits some 95 µs for a processor *though most are free*. That is what it takes to wake a virtual one.

The slow `stat`s are first visits to an asset: by reading, about ten requests and three grants in a row, so 32 wake-ups, or 3 ms before any work is done. The work is dearer too, since every cache is cold: the nodes take 716 µs
for an operation at 10,000 a second, and 342 flat out. So the machine is 83% busy at little over half its top rate, and queues make the rest.

A p99 of 2 ms would need 60 µs for each step, with its work. That takes fewer steps in a first visit, and not cheaper ones.

## A backlog feeds itself

Offered 85,000 a second, a quiet machine that makes 65,000 flat out did 45,000. An operation then took 6.7 requests and 4.2 messages, against 4.7 and 3.0, and a quarter of the cores were idle.

1. **A [trail](trails.md) was given back before the walk came to it.** It was kept for 100 ms, and in a queue one step of a walk takes that long. So each directory was fetched twice. It is now kept for 16 times as long as its fetch took, from 0.1 to 2 s.
   Busy, offered 12,000, in alternate runs: 3,004 / 3,209 / 3,014 a second became **4,706 / 5,487 / 4,844**. Flat out those cores make about 11,000.
   The price is that a node which dies just then holds up changes to a few directories that it never entered, for its lease.
2. **A [gate](gates.md) stays closed for as long as its `GETATTR` queues,** and everybody who comes meanwhile sends one too, and then a `GETXATTR`. Those two rose from 2.5 an operation to 4.1. [Slices](slices.md) have since mended this.
3. With over 1,024 steps under way, the driver gives a directory only four threads. That is part of the load, and probably why cores were idle.

## A lone caller never started the polling

[Polling](prefetching.md) began after 16 waits of under 120 µs. But a wait includes two wake-ups, and often a disk command, so on this machine few were that short. The limit is now 500 µs while one thread has the node to itself.

| `cold --scale 0.05`, 2 nodes, quiet, ms | 120 µs | 250 µs | 500 µs |
|---|--:|--:|--:|
| First `du` | 583 / 661 / 634 | 646 | 482 / 426 |
| `ls -l` | 82 / 122 / 104 | 101 | 91 / 81 |
| `rsync -a` | 229 / 237 / 268 | 247 | 155 / 155 |
| untar | 391 / 441 / 399 | 413 | 232 / 221 |
| `rm -r` | 91 / 92 / 103 | 110 | 78 / 74 |

Those runs had one limit for all callers. With 500 µs, `farm` at 20,000 left 29% of the machine idle and not 36%, in one disturbed run. That is why only a lone caller gets it.

## A build with a profile

`scripts/build-tuned` builds twice, with training runs between. Busy, in alternate runs, in µs for an operation:

| | The nodes' own code | The nodes in all | The driver, as a yardstick |
|---|---|---|---|
| `cargo build --release` | 255 / 281 / 275 | 382 / 437 / 446 | 65 / 73 / 73 |
| `scripts/build-tuned` | 150 / 187 / 149 | 273 / 333 / 276 | 62 / 72 / 56 |

By the yardstick that takes a third off their code, and 22% off all. The training includes `farm`, so other loads may gain less. On 64 nodes, with a tenth of the cores withheld, one run with a profile and a single codegen unit
made 62,200 against 58,700 and 53,200, and its nodes took 358 µs against 407 and 425.

It stays out of `cargo build`. A stored profile names functions by their codegen units, which any edit can renumber, and a single unit doubles the time of a build.

## Not kept

| | Figures | |
|---|---|---|
| Freed blocks used again at once, in front of mimalloc | Busy, time in programs over time in the kernel: 0.94 / 0.96 / 0.97 / 1.05 became 0.64 / 0.92 / 0.98 / 0.97. The 0.64 was the slowest run of all. | No gain to be seen. |
| Lazy lock messages wait 400 ms for company, and not 25 | Busy: 2.5 to 2.8 messages became 2.5 to 2.6. | The same. Both are in "Use freed blocks again at once, and let lazy messages wait longer". |
| The code in huge pages | The nodes' 407 µs became 397, and with a profile 358 became 347. One run each, with a tenth of the cores withheld. | It needs the program on a file system with huge pages. |
| Each node bound to one core | 66,900, against 58,700 and 53,200 in the same series. | It suggests that much of the nodes' time is cache misses after a move. A render machine has one node, and its render needs every core. |

Lost on paper:

- **No `FLUSH` for readers** would save 0.25 requests. But a close must end locks that are taken after the open, and only `FLUSH` tells of it.
- **Long timeouts and kept ACLs for files** would save 0.1. Only a quarter of the assets are read again on a node within one lease.
- **Storing a directory's new times before its change returns,** for `private` on 6.18, would save 6 requests in a step of 21, and add two calls of the node's own with their threads.
- **The root's `GETXATTR`** is not among the 4.75, since 6.18 keeps that ACL. It remains on 7.3.
- **`--rejoin`** was only read. Its 9% should be the 0.3 requests for replies that may grant nothing, the commits that it hurries, and a read of the disk before each change. Any answer of the disk could stand for that read,
  for under 2%, but one that had waited in a paused node's socket would then pass for fresh.

## Wrong guesses

- That the keys of a trail lie in different partitions, and so are not batched. They share one.
- That waiting for the node's stop costs each task a lock. That had been taken out already.
- That small pages hold up 26 MB of code as they had held up the heap.
