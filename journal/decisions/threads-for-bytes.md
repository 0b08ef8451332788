# Threads that only move bytes

## The problem

One thread made every copy and digest of a mount, and one iSCSI connection carried everything. Eight streams got 1 GiB/s, and a lookup beside them waited 18 ms.
[docs/architecture.md](../../crates/fuse/README.md#threads-for-bytes) says what was built.

Unless a figure says otherwise, it is from an idle virtual machine with 32 cores and Linux 6.18. The load has one mount read frames of 32 MiB that another has written, write
such frames, or read random tiles of 32 cached textures; every byte is checked. The disk is the stand-in, in memory. Runs of one setting differ by up to 30%.
**The volume had 200 GiB, which [capped the writes](#the-pool-capped-the-writes).** [Later figures](#on-a-volume-of-the-default-size) are without that cap.

## The roofline

On that machine, to wake a sleeping thread costs the waker more than 10 µs, partly with a lock of the FUSE queue held. That decides most of what follows.

| With nothing on top | 1 caller | 8 callers |
|---|--:|--:|
| A FUSE daemon that does nothing, on 8 blocking threads: reads of 4 KiB, 1000/s | 33 to 38 | 72 to 83 |
| The same with 64 KiB | 17 to 23 | 56 to 66 |
| The same with 1 MiB out of 128 MiB of memory, MiB/s | 2,900 | 11,400 to 12,500 |
| Its writes of 1 MiB | 4,700 | 11,500 to 17,300 |

| `allmend disk bench`, 1 MiB, 8 in flight, MiB/s | 1 session | 4 sessions |
|---|--:|--:|
| Reads; with 0.5 ms of latency | 1,830; 1,720 | 6,060; 5,960 |
| Writes to new places; with 0.5 ms | 2,450; 1,080 | 6,240; 2,550 |

Those are medians of three. With latency, writes ranged from 900 to 2,000 on one session. We suspect memory that the machine had never touched.

So one caller cannot read a file in pieces of 4 KiB faster than 150 MiB/s without the page cache, whatever the node does. One reader of 1 MiB is bound by the kernel's copy, eight by the sessions,
and writers by their one connection.

## The result

"Now" is the median of three runs, or the mean of two with latency. `4eb8f01` ran once each way, and MooseFS twice, with its page cache and no added latency.

| | `4eb8f01` | with 0.5 ms | Now | with 0.5 ms | MooseFS |
|---|--:|--:|--:|--:|--:|
| Reading again, 4 KiB, 1000/s | 5 | 1 | 40 | 29 | 784, 878 |
| 8 threads | 19 | 8 | 193 | 190 | 5,113, 4,849 |
| 64 KiB, 8 threads | 9 | 6 | 97 | 104 | 682, 610 |
| Cold, 4 KiB, MiB/s | 20 | 5 | 101 | 103 | 457, 503 |
| Cold, 1 MiB | 755 | 546 | 1,348 | 1,562 | 299, 542 |
| 8 threads | 1,019 | 907 | 3,657 | 3,733 | 1,255, 2,374 |
| Writing, 4 KiB | 89 | 102 | 71 | 71 | 53, 60 |
| Writing, 1 MiB | 515 | 406 | 1,059 | 693 | 240, 422 |
| 8 threads | 623 | 429 | 1,530 | 1,068 | 997, 2,602 |
| A lookup beside eight streams, p99, ms | 17.9 | 13.1 | 6.3 | 5.9 | 5.6, 6.0 |

MooseFS failed all 32 checks of freshness. Writes of 4 KiB use none of these threads, and why they are slower was not found.

## What each part gains

Single runs of one binary, with parts switched off.

| Cold reads of 1 MiB, MiB/s | 1 thread | 8 threads | The event loop's µs a MiB, with 8 |
|---|--:|--:|--:|
| The node's cache and read-ahead alone | 1,485 | 1,675 | 453 |
| With senders | 1,224 | 1,849 | 382 |
| With four readers | 1,823 | 3,343 | 287 |
| **With both** | 1,582 | 4,570 | 89 |
| With eight readers | 1,613 | 5,645 | 103 |

Four is the default, since arrays count sessions.

| Writes of 1 MiB, MiB/s | 1 thread | 8 threads | The event loop's µs a MiB | Lookups beside streams: p50, p99, ms |
|---|--:|--:|--:|--:|
| Write-behind alone | 1,055 | 1,311 | 705 | 4.7, 14 |
| All but the pump | 1,000 | 1,545 | 575 | 3.8, 18 |
| All but the disk's movers | 681 | 1,057 | 238 | 1.0, 6.6 |
| All but the responders | 1,254 | 1,631 | 343 | 2.1, 10 |
| **All** | 1,185 | 1,548 | 217 | 1.7, 6.8 |

The movers are a change to the stand-in disk, and no gain of the node's. It used to land one session's writes one after another, which no array does.

| Reading again with 8 callers, 1000/s | 4 KiB | 64 KiB |
|---|--:|--:|
| The event loop alone | 61 | 38 |
| 8 responders that sleep at once | 63 | 65 |
| 4 such | 125 | 91 |
| 8 that poll for 30 µs first | 159 | 78 |
| 6 | 192 | 100 |
| **4** | 232 | 108 |
| 3 | 197 | 100 |

We had expected one thread for each caller to be best. But a thread that is awake saves a wake-up, and each further one sleeps more often.

## Reading requests on several threads

The adapter relies on the order of requests, and on knowing when the kernel's queue has been empty (`cache/backlog.rs`).

- **Blocking reads** would save a system call. But nobody can tell whether a blocked thread has a request in hand, so order could not be restored.
- **One reader at a time,** under a lock, keeps the order for nothing. It also makes the copies of large writes one after another, which was half of the point.
- **Tickets under one mutex** were an earlier attempt. Every cached read took that mutex twice.
- **Built:** each thread counts its reads in a word of its own, and only a request that is passed on takes a lock (`device/order.rs`).

To hear the backlog beside responders would have needed a second argument for every caller of `hear_backlog`. Instead that ends the spell, so the old argument stands.
With spells forced on for every request, and senders for every read of 2 KiB or more, 414 tests of exactness, coherence, locking, unmounting and rejoining passed.

An offer carries the end of the lease under which it was made, as a timeout in the kernel does. So nothing has to be revoked when a lease lapses, and the lock's own bookkeeping still sees each file a few times a second.

At first a caller counted as alone after four requests in a row. A thread that looks names up does that easily while eight streams wait for the disk, so the event loop copied their replies itself. It is now a matter of time: 10 ms.

Senders first took replies from 128 KiB on. `farm` reads assets of up to 256 KiB, so each of its nodes soon had two senders, for a few replies a second. They now begin at 512 KiB.

**A lone reader started them too,** once in a run of all tests. A caller counted as in company for 10 ms after any other, and a fast one fills a period in 2 ms. Callers must now take turns within the period.

## Sessions that only read

An earlier prototype gave each a whole initiator, which logged in again by itself. After a restart of the disk from a snapshot, it could have answered while the node's own path was still being vetted.
A reader now logs in once, and counts only while its carrier's epoch stands.

LIO keeps unit attentions by initiator name, as far as we know, so a reader could take one that the node must hear. Readers therefore have a name of their own, and there are none on LIO if the name is given. They have not been tried on a real array.

## No further session writes

Four sessions write 2.5 times what one does, and commits would stop waiting behind bulk. It was not built:

- Each takes a registration. No command tells how many an array has room for, and a full table [locks nodes out](../bugs/full-table-of-registrations-locks-everybody-out.md).
- A write in doubt on such a session needs a new login or a drain. Arrays with one portal would come to depend on drains, which LIO cannot do.
- Each is one more login in every fence.

The pump needs none of that, and so the fence and its model are unchanged. If one connection proves to be the limit on real links, this is the next step.

## The pool capped the writes

Eight writers stayed at 1,300 to 1,650 MiB/s whatever was tried, and fell to 1,100 with 0.5 ms of latency.

| Guess | Tried | MiB/s |
|---|---|--:|
| As it was | | 1,624, 1,318 |
| Too little is in flight | A window of 24 MiB for 8, and a lead of 12 MiB for 4 | 1,469, 1,549 |
| Digests | The same, without them | 1,641, 1,570 |
| The pump was 77% busy, a fifth of that with digests | A second thread digests while the first sends | 1,241, 1,353 |
| Another fifth went to waking the disk's thread for each packet | `SO_RCVLOWAT` during a large PDU | 1,345, 1,456 |

The last two are in the commit "Digest the next write while one is sent, and wake a receiver for large portions only", which was reverted. They deserve another try without the cap.

That latency mattered and the window did not should have told us at once: something made round trips one after another. A pool is a 64th of a slot's share of the volume, here 12 MiB, and each refill
reads headers and a bitmap, commits, and writes home, all behind the bulk. On the default 200 TiB a pool has 250 MiB. Refills now double while they follow each other closely (`space/runs.rs`).

| On four cores of a busy machine, with 2 ms of latency, MiB/s | 1 writer | 8 writers |
|---|--:|--:|
| 200 GiB, before | 328 to 440 | 436 to 718 |
| 200 TiB, before | 518 to 792 | 837 to 1,239 |
| 200 GiB, now | 341 to 692 | 785 to 932 |

## On a volume of the default size

`b1045b87` on `allmend up --nodes 2`, which has 200 TiB. Single runs, on 32 cores of [a busy host](../checks/speeds-with-caches.md).

| | `4eb8f01` | with 0.5 ms | Now | with 0.5 ms | MooseFS |
|---|--:|--:|--:|--:|--:|
| Reading again, 4 KiB, 1 and 8 threads, 1000/s | 5.5, 20 | 1.4, 8.2 | 33, 186 | 30, 199 | 777, 4,827 |
| 64 KiB | 4.0, 11 | 1.2, 6.2 | 13, 82 | 18, 86 | 106, 661 |
| Cold, 4 and 64 KiB, MiB/s | 21, 266 | 5, 78 | 91, 542 | 95, 518 | 463, 494 |
| Cold, 1 MiB, 1 and 8 threads | 814, 1,278 | 535, 915 | 1,401, 4,277 | 2,025, 4,301 | 562, 2,166 |
| Writing, 4 and 64 KiB | 93, 408 | 101, 333 | 74, 376 | 62, 320 | 52, 395 |
| Writing, 1 MiB, 1 and 8 threads | 838, 881 | 651, 745 | 1,442, 1,651 | 1,009, 1,738 | 438, 2,582 |
| Publishing 64 KiB, 1 and 8 threads, files/s | 843, 2,302 | 522, 2,175 | 841, 2,559 | 456, 2,480 | 560, 1,582 |
| Eight mixed streams, MiB/s | 1,157 | 951 | 2,961 | 2,702 | 2,557 |
| A lookup beside them, p99, ms | 31 | 8.1 | 10 | 10 | 4.4 |

Latency no longer slows eight writers, but they still make only two thirds of MooseFS's rate. **Writes of 4 KiB are 20 to 40% slower than on `4eb8f01`.** MooseFS failed all 32 checks of freshness, and Allmend none.

## The lookup still waits

The aim was 1 ms at p99. It is 5 to 8 ms, and 3 to 5 ms in a directory that nobody changes. The event loop is no longer the cause that it was: it is about half busy, and copies almost nothing.
Such a `stat` is several requests. In a hot directory each check of permissions has an errand look at the caller, and an absent name is asked of the owner, so it takes some fifteen wake-ups.
A create holds the directory's lock in the kernel meanwhile. We suspect that the scheduler also queues the caller behind a busy thread of the node, which has a higher priority, but did not trace that.
MooseFS has the same tail there.

## The prototype's node that stopped

With only the cache and the senders on, one node of the prototype once stopped, and its log was lost. **The cause was not found.**

- 31 further runs of that prototype and setting, on four cores of a machine with a load of 40 to 60, all passed.
- Its senders and cache were read for a path to a panic or an endless loop. A second reply to an abandoned read gets `ENOENT`, which is ignored.
- A full `/dev/shm` would explain the lost log. But then its writes fail with `ENOSPC`, and no node stops.

Neither its senders nor its cache were landed as they were. Unlike its senders, these never carry the reply to a fill, which holds pages locked.
