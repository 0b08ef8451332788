# Checksums of data

**Problem.** With one bit of a frame flipped on the disk, `read` gave the wrong bytes and `fsck` called the volume clean. A sum inside the block would miss
a lost or misplaced write, so it must lie in the metadata. Then data and sum cannot be written together, and a false `EIO` after a crash costs a night's renders.
[docs/checksums.md](../../crates/fs/README.md#checksums-of-data) says what was built.

## The roofline

| One Zen 5 core, `crc-fast` | µs a MiB |
|---|--:|
| In its own cache, as one call and as 256 | 18 and 19 |
| From memory | 35 and 44 |
| In a node, where another core has just written the bytes (by `perf`, on a busy machine) | 76 to 93 |

So a sum for each block costs no more than one for the whole, and the cost is that of moving the bytes. A frame of 64 KiB takes 1 to 6 µs, against 430 µs for an operation of `farm`.

## Where the sums lie

| Option | Verdict |
|---|---|
| In the mapping's value, with mappings cut at 1 MiB | The first design. A sum could never outlive its block. But every rule about room assumes mappings of 25 bytes: what a write reserves, what a leaf keeps spare for preallocated space, how pieces are joined on a full volume. Filling in an old file would cut its mappings, and a transaction would free 128 MiB at most. Not built. |
| **Items of their own in the same tree,** 248 blocks each, so that four fill a leaf | Chosen. Mappings are as they were. Sums are added after them, in further transactions if need be, from space that is left over, and skipped if there is none. So no step grew, and no call gained a way to fail. |
| A table by disk address | It needs locks of its own, and two files would share a block of it. Not built. |

The price is that a sum can outlive its block. Both ways of losing a block (`free_blocks`, `unwrite_blocks`) end by dropping sums, and `fsck` reports one that is left, so each
simulated seed checks it. A deletion reads 0.1% of the file.

## Overwrites

To redirect them to new blocks would keep every sum known, but fragments files and breaks `fallocate`'s promise. So a sum is durably unknown before its block is overwritten.

| 100 times: overwrite the next 4 KiB, and `fsync` | Commits |
|---|--:|
| No sums | 100 |
| Make it unknown, write, commit the new sum (counted, not built) | 200 |
| Keep new sums in memory until the close, so that a block pays once (counted) | 200 on the first pass, then 100 |
| **Also, a second overwrite in one item lifts all of it into memory** (measured) | 102 |

The last was built first, and a stream lifted 32 MiB ahead. But [a crash then left synced blocks without sums](../bugs/a-crash-left-synced-blocks-without-sums.md), so the second has taken its place.

An append rewrites the last block too, and logs must not pay for that. So a sum covers only what is under the size, and those bytes are the same however the write is torn.
They are padded with zeros, so an extension by `fallocate` changes no sum. A truncate reads the block that it cuts, and sums what is left: to leave that unknown would have
uncovered the end of every file that is preallocated and then cut to size.

## Traps

These were found by thinking each case through, before any test ran.

- **Unknown in memory is not unknown on the disk.** An append to a file with held sums takes the last block's out of the tree. An overwrite of that block then finds nothing to lift, and would not
  wait. So every overwrite waits for its file's last commit, not only for its own.
- **Equal sums do not make an overwrite harmless.** We meant to recognise an append by that. But all pages that end in their own CRC32C have one sum, and a torn mix of two has another. The buffer notes how far it overwrites instead.
- **Damage must not get a new sum:** by a partial write, an append, a truncate, a hole's edge, or a scrub that finds it lifted. Each reads and verifies first.
- **Readable is not durable.** A failed write may leave bytes in the disk's cache, so the scrub flushes before it commits what it has summed.
- **A handoff admits readers** while it changes the tree. They waited only for buffers, and now for held sums too.
- **A repair that copies blocks which two files share** gives one of them the other's bytes. Its sums are kept, so that one fails and the other reads. Sums from a leaf of the wrong version are dropped, [unless mappings are old too](../bugs/a-repair-dropped-every-sum-of-a-file.md).

**Not foreseen:** a sync of 24 MiB now commits 26 KiB, so on a full thin disk it uses the journal's reserve. A test's set-up had relied on its not doing so.

**Found on the way:** a scrub on a node that had not asked for the disk's size since a growth reported a shrunk disk (seed 193 with `--scrubs`).

## What they cost

One binary with the making of sums switched on and off, in turn, on one mount of two and 32 idle cores. The disk is in memory. Medians and ranges in MiB/s, of three runs or, for eight writers, six.

| Frames of 32 MiB | Without sums | With | |
|---|--:|--:|--:|
| Writes of 1 MiB | 1,152 (1,120 to 1,391) | 1,124 (1,089 to 1,269) | −2% |
| 8 threads, on a fresh mount | 1,856 (1,661 to 2,075) | 1,806 (1,616 to 1,958) | −3% |
| 8 threads, again | 2,029 (1,680 to 2,105) | 2,029 (1,807 to 2,058) | 0 |
| Cold reads of 4 KiB | 102 (100 to 103) | 99 (98 to 108) | −3% |
| 64 KiB | 548 (476 to 716) | 478 (432 to 487) | **−13%** |
| 1 MiB | 1,486 (1,475 to 1,827) | 1,374 (1,354 to 1,400) | **−8%** |
| 8 threads | 4,120 (3,792 to 4,190) | 4,079 (3,786 to 4,084) | −1% |

**The aim was 5%, and a lone cold reader misses it.** We suspect each frame's start, where nothing has been read ahead yet: it now waits for the tree's leaves, and for two more wake-ups. The next thing to try is to
verify on the thread that has received the bytes, which has them in its cache. Nothing was measured with a slow disk.

Summing on the node's own thread gave 1,074 for one writer and 1,933 for eight, against 1,124 and 2,031 in the same runs. So the threads gain about 5%.

**`farm` is not settled.** On 16 nodes it made 31,000 and 46,200 operations a second with sums, and 46,200 and 49,800 without, while the host took away 84 s of the cores' time.
By the roofline the sums take under 1.5% even if every asset had the largest size and missed the cache. They add no request, message or disk command for files of that size.

## What was run

| | |
|---|---|
| 40,000 seeds of the simulator, half with scrubs, each ending in `fsck --data` | No failure. The aim was 100,000. |
| `no_crash_makes_a_sum_wrong`, 2,000 seeds: 12,000 kills amid changes to a file of several MiB | No false `EIO` |
| The planted `overwrite-before-lift` | Caught at seed 51 |
