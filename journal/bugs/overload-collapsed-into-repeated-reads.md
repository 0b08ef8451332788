# An overload collapsed into repeated reads

**How it showed.** When a cold farm asked for three times what its disk could serve, it finished almost no frames. The bench hid that: it reported 1,436 operations a second, of which 4 added up to frames.

**The cause** was two habits that fed each other. Each call that missed an inode or a tree node read it for itself. And a lookup gave up on a file's attributes after 30 ms, and dropped its read, which the disk served all the same.
So once the disk's queue passed 30 ms, those reads filled no cache, and the next lookup sent another.

**The fix** is one rule, in `crates/fs/src/inode/fetch.rs`. A fetch is a task that fills a cache, and a block has one fetch at a time. Its outcome goes only to callers that have held their lock since before it began.
A walk's prefetch enters its inodes in the same table. File data kept this rule already, by its places in the cache, and keeps that mechanism since it deals in ranges. A read of data that bypasses the cache is still its caller's alone.

## What each half gains

Useful operations a second, in three runs each. The variants took turns, from one release build. Its switch is in the commit "Try each half of the rule for fetches by itself".
All ran on four cores of a machine on which others were building.

    allmend measure --nodes 32 --slots 64 --size 2T --journal-size 16M --rejoin --disk-args "--fault latency_us=300" \
        --disk-cap 2400 -- --scale 0.25 --warm-up 0s -d 16s --rate 2640

The capacity is taken as 880: what the cap leaves beside 20 commands a second for each idle node, at two commands for a cold operation.

| | At 880 | At 2,640 | At 4,400 | p99 at 880 |
|---|--:|--:|--:|--:|
| Neither half, as before | 314, 227, 297 | 12, 17, 4 | 12, 17, 0 | 10.5 to 11.8 s |
| A fetch outlives its caller | 339, 211, 256 | 12, 12, 17 | 25, 21, 4 | 10.2 to 12.1 s |
| One fetch for each block | 516, 533, 525 | 41, 58, 37 | 25, 29, 17 | 6.1 to 6.5 s |
| **Both** | **843, 843, 843** | **669, 611, 653** | **591, 525, 541** | 0.10 to 0.35 s |

No run had a wrong answer or a failed or hung call, and `fsck` was clean after each. At 2,640, disk reads fell from 2.0 an operation to 1.0.

**The aim is missed.** Useful work should stay above 90% of its peak. It keeps 76% at three times the capacity and 66% at five, and the p99 there is still the length of the run.
Presumably new steps' reads take the disk from the commits of older ones, since nothing holds new work back. That was not traced.
An earlier trial of the same idea gave about 1,500 at 2,640. It had seven cores and a relay for a cap, and counted rename requests in the last three quarters of a run. This counts finished renames in all of it. How much each difference explains is not known.

The cost on a fast disk was not measured. A miss now costs a task, and a hit nothing more.

## Options that were not built

| Option | Why not |
|---|---|
| Run the lookup's whole `getattr` as a task, as that trial did | Such tasks would pile up behind a dead node's lock. A fetch starts after the grant, and waits only for the disk and the lease. |
| Give every waiter the fetch's outcome | A tree node's fetch holds no lock, so its failure may stem from an earlier hold. |
| Give no waiter the outcome | Forty callers for a deleted file would read it one after another. Now the latecomers share a second fetch. |
| Let an inode's fetch go without the lock, as one of data does | A handoff would have to cancel it at each of its waits. The price of the guard is that a recall waits for the read, even if its caller has gone. |

**The tests** are in `crates/fs/tests/fs/fetching.rs`, and count commands. Without sharing, 40 callers of one inode made 42 reads. Without the task, 40 lookups in a row made 53. Both counts include a node's reads of heartbeats.
The simulator passed 3,000 seeds, and 500 with `--syscalls`.

The change also moved the timing of `waiters_on_four_nodes_keep_their_places_however_briefly_each_holds_the_lock`, whose seed 3 then had a waiter passed by three others, where two are allowed.
That weakness is older: of 400 seeds, 5 broke the limit before this change and 6 after. In all of them the lock was held for 400 µs. [It has been mended](waiters-for-a-lock-were-overtaken.md).
