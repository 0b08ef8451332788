# The round trips of one write

**Problem.** Every `write` is durable when it returns. One of 4 KiB took 500 µs on a disk in memory, and a line of a log 600 µs. A real array adds 0.25 to 0.5 ms for each command that stands in a row.

## What one write waited for

By `strace` and the stand-in's counters, with `--rejoin`. A write is one FUSE request, and makes no look at `/proc`, no message and no timer of its own. `echo >>` adds five requests, and no command.
The receipt is a note in the supervisor's memory, and the sums are in the commit. So it is nearly all commands, each with a send, a receive and a wake-up at either end.

| In a row | A line | 4 KiB appended | 4 KiB overwritten | 100 bytes overwritten |
|---|:-:|:-:|:-:|:-:|
| A sector, to hear from the disk | every 4 ms | every 4 ms | every 4 ms | every 4 ms |
| The block that it changes in part | 1 | | | 1 |
| The old block, for its [mix](data-checksums.md) | | | 1 | 1 |
| The commit of the mix, and its read-back | | | 2 | 2 |
| The data | 1 | 1 | 1 | 1 |
| The commit, and its read-back | 2 | 2 | 2 | 2 |
| **Before** | 4 | 3 | 6 | 7 |
| **Now** | 2 | 2 | 3 | 3 |
| The least with this format | 2 | 2 | 3 | 3 |
| The least with [data in the commit](carried-data.md) | 1 | 1 | 1 | 1 |

The first overwrite of a block that is not cached still reads it. A change after a pause of 4 ms still asks for its sector.

## Three changes

**The read-back goes with its write.** SPC's default lets a target reorder commands only so far that one initiator's data stays right, so a READ that follows its WRITE should show it.
We rely on none of that. If the early read shows the bytes, and the write was confirmed at its first attempt, the disk has shown what it confirmed, which is all that [the late read](../bugs/a-lost-commit-passed-for-one-never-sent.md) proved.
Anything else leads to the late read, as before. It covers commits, heads and homes of up to 32 KiB, so a lock's hand-over gains too, and both commands leave in one packet.

- A write that was repeated, needs a flush, or has gone to a spare gets no credit for an early read, which may have seen an attempt that was then lost.
- Where under a third of the early reads find their write, they are left out for the next 4,096 writes.
- The stand-in keeps that order without latency. With latency it lets half of the reads overtake, so there a commit takes 1.5 round trips and 0.5 reads more. We left it so. **No real array was tried.**
- ORDERED would force the order, but holds up all later commands, [as HEAD OF QUEUE did](ways-of-real-arrays.md). To read back after the commit has counted would lose it if the array drops it and the node dies. Neither was built.

**A write-back that touched old bytes leaves its blocks in the [node's cache](node-cache.md):** all of them up to 64 KiB, and otherwise a last block that is not full. That cache already goes with the lock and with every other change.
A mix is made from cached bytes if they pass the blocks' sums. New files and aligned appends keep nothing, so frames displace no assets. An append now also mends a last block whose write the array has lost.

**Any command counts as hearing from the disk.** A change begins only if the disk has answered within 4 ms, and only a read made for that purpose counted.
So at 0.5 ms a command, every second write of a busy program waited for one, just after its last commit. We found that only because the counters showed 0.6 reads too many.
A command counted from when it was sent, so that an answer which waited in the socket of a paused node proved nothing. It [now counts from its answer](waits-of-a-change.md).

## What they gain

Microseconds for a call, in three alternating runs on 32 cores. The host withheld 7 s of them in the third of the new runs.

| | In memory, before | Now | At 0.25 ms, before | Now |
|---|--:|--:|--:|--:|
| A line | 606 / 651 / 657 | 235 / 261 / 313 | 1,821 / 1,774 / 2,040 | 1,122 / 1,164 / 1,243 |
| With its `open` and `close` | 859 / 804 / 904 | 454 / 461 / 446 | 1,913 / 1,928 / 1,993 | 1,286 / 1,281 / 1,409 |
| 4 KiB appended | 494 / 488 / 502 | 278 / 302 / 390 | 1,376 / 1,469 / 1,413 | 1,097 / 1,150 / 1,235 |
| 4 KiB overwritten | 861 / 855 / 904 | 354 / 616 / 660 | 2,620 / 2,613 / 2,713 | 1,692 / 1,808 / 1,949 |
| 100 bytes overwritten | 982 / 993 / 997 | 300 / 601 / 767 | 2,961 / 2,984 / 3,136 | 1,733 / 1,778 / 1,899 |
| 64 KiB appended | 590 / 566 / 627 | 340 / 422 / 763 | 1,525 / 1,553 / 1,554 | 1,191 / 1,226 / 1,425 |
| 1 MiB appended | 1,725 / 1,704 / 1,952 | 1,688 / 1,601 / 2,736 | 3,366 / 3,228 / 3,509 | 2,306 / 2,521 / 3,565 |

They were not timed apart, but the rows separate them. An append of 4 KiB gains nothing from the cache, and in memory next to nothing from the third change, so its 200 µs are the early read's.
A line took 150 µs more than that append, and now takes none, which is the cache's. In memory a round trip saved may count for more than its share, since the node [polls](slow-writes.md) only while calls come within 500 µs.

Real programs were timed only on three busy cores, with a disk of 1 ms, a release build before and a build for tests now. `farm` was not timed with these changes alone.

| Seconds, in turn | Before | Now |
|---|--:|--:|
| `tar -x` of 179 names | 5.2 / 5.0 / 5.1 | 3.5 / 3.4 / 3.5 |
| 500 lines by `echo >>` | 4.3 / 4.1 / 4.1 | 3.1 / 3.3 / 3.3 |
| 60 transactions of SQLite | 5.2 / 5.0 / 5.1 | 3.2 / 3.6 / 3.3 |

## Three tests that had relied on chance

Shorter commits deal the simulator's seeds anew. The product was at fault in none of these, as far as we saw.

- The test of a drain on a further LUN had one writer, which now began with a read on the hung path, as we infer from its log. With no write there, nothing was drained. It warms up, and has four.
- The count of a publish's messages took in one call about locks, from the asker's mount. It waits 20 ms first.
- A lookup that was to be paused in its directory's leaf found the name. We guessed that the pause had fallen on the file's inode. In fact [it had returned before the pause and the removal](../checks/second-reading-after-88b82143.md#the-tests).
  The test now resolves names until one has to read its leaf.

## What gained nothing

These are switches in the commit "Try a large write in pieces, longer polling, and dropping what a stream has passed, each by a switch". The figures are of the two quiet runs.

| | Without | With |
|---|--:|--:|
| 1 MiB as four commands, so that its digest, transfer and landing overlap, µs | 1,601 to 2,032 | 1,769 to 1,886 |
| The same at 0.25 ms | 2,306 to 3,079 | 2,519 to 2,662 |
| A lone caller is polled for during 3 ms: 4 KiB at 0.25 ms, µs | 1,097 and 1,150 | 1,038 and 1,115 |
| A cold file of 1.1 GiB gives its buffers back 4 MiB behind the reader, GB/s | 1.5 | 1.4 to 1.5 |

**A wrong guess: that reads do not reuse their buffers.** A profile had 42% of a cold read in the clearing of pages. That is the cache growing to its size, once. On a busy machine the first 512 MiB of a file took the node 1,840 ms,
and each later 512 MiB 520 to 580 ms, with no clearing in the profile. What remains is the kernel's copies, from the socket and to the caller.

**Streams miss their aim of 2,000 MiB/s:** 600 written, and 1,400 read. A durable write of 1 MiB is a copy from the caller, a send, the disk's receive, its landing and a commit, and the caller starts the next only then.
On a busy machine those took about 500, 500, 640 and 1,200 µs of processor time, before the commit. Only a write that returns before it is durable can overlap them, and that takes a log which outlives the node.
