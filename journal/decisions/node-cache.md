# The node caches bytes, and reads ahead

**Problem.** Every `read` went to the disk. Our disk is in memory, which hid that. With 0.5 ms added to each command, a file read in
4 KiB pieces came at 6 MiB/s, and one thread read a hot texture 1,400 times a second.

**Roofline.** A hit costs one FUSE round trip, 13 µs on a busy machine and 28 on an idle one whose cores must be woken, and one copy.
That caps one thread's 4 KiB reads at 140 to 300 MiB/s. A stream needs latency times bandwidth in flight: 2 MiB at 4 GiB/s and 0.5 ms.
Only the kernel's page cache avoids the round trip, and [it cannot be made exact](no-page-cache-for-reads.md).

## What is cached, and when it goes

| Option | Verdict |
|---|---|
| The file's bytes, dropped whenever anybody here locks the file exclusively (the prototype) | Simple. But a `chmod`, a rename or one append empties the cache, and a database never has any. |
| Disk blocks by address, updated where blocks leave for the disk | Exact by construction. But each hit walks the file's tree, which no other thread can do. |
| **The file's bytes as of its last transaction.** A commit that changes `content_version` drops them. A write-back takes them off the inode, patches them, and puts them back only after its commit. | Chosen. The default is to drop, so a new kind of change is safe without knowing of the cache. Buffered writes are laid over them, as over the disk's. |
| Keeping them after the lock has gone, if `content_version` is the same when it is back | Wrong. A node can overwrite in place and die before the commit that says so. |

A read-ahead holds no lock, so no recall waits for one. It can fill only the place that was made for it under the lock, and it confirms the
lease before it does. A failed one is forgotten, and the caller reads just its own blocks, so a bad sector fails no other read.
This replaced the separate store of small files that were prefetched for a walk.

The simulator catches `cache-misses-write` at seed 35, and `cache-misses-cut` at seed 51.

**Wrong guess: that bytes which fill the kernel's pages need no cache.** The kernel drops them at every `mmap` of a descriptor that bypasses
the page cache, so each start of a program read its libraries from the disk again. They are cached now. That was not timed.

## What stays

Hit rates in a model of `farm`'s assets: 20,000 files of 1 to 256 KiB drawn Zipf(1.0), 900 MB in all. The stream adds 1 MiB for every ten of them.

| Room | Stream | LRU | Two FIFOs, a tenth for newcomers | A quarter | **A quarter, with ghosts** |
|---|---|--:|--:|--:|--:|
| 100 MiB | no | 70.5% | 76.8% | 76.0% | 74.7% |
| 100 MiB | yes | 52.3% | 72.6% | 72.6% | 74.3% |
| 380 MiB | no | 87.7% | 89.3% | 89.2% | 88.8% |
| 380 MiB | yes | 65.4% | 81.3% | 81.3% | 86.8% |

That is S3-FIFO. A hit only sets a counter, so other threads can make one. Read-ahead waits among the newcomers, hence the quarter. The model's
ghosts include the stream's runs, and the code's do not. Reading on through a run does not count as using it again.

A scattered miss fetches its 64 KiB. For uniform 4 KiB reads of a file 16 times the cache that would be 16 times the traffic, so the node counts how many
such guesses were read twice, and stops. **The first counter failed:** it guessed whenever it was above zero. The verdict on a guess comes only at its
eviction, so one lucky probe let hundreds more through, and 3.1 times the bytes were read. Its threshold is now half way up.

## What each part gains

One binary with each part turned off, 0.5 ms of latency, on four cores of a machine with a load of 90. Trust the ratios, and only roughly.

| | No cache | Cache | And guesses | And read-ahead |
|---|--:|--:|--:|--:|
| `tiles` on 2 nodes, reads a second | 7,900 | 16,300 | 50,600 | |
| Disk reads for each of those | 0.97 | 0.24 | 0.05 | |
| A cold file in 64 KiB reads, MiB/s | 87 | | 80 | 1,094 |

The columns of `tiles` with a cache had read-ahead on, which its scattered reads hardly use. Without latency the last row was 588, 193 and 345, which is noise.
In `farm --warm` on three nodes, disk reads fell from 0.27 an operation to 0.06, and the median `read` at 0.5 ms from 967 to 193 µs.

On 32 idle cores, before (`2f872a54`) and after, one run each. These include the threads that move bytes.

| | Before | After | Before, 0.5 ms | After, 0.5 ms |
|---|--:|--:|--:|--:|
| 4 KiB again, a second | 6,400 | 35,600 | 1,400 | 35,600 |
| Cold 4 KiB, MiB/s | 21 | 101 | 6 | 107 |
| Cold 64 KiB | 258 | 533 | 80 | 613 |
| Cold 1 MiB | 704 | 1,527 | 541 | 2,041 |
| `tiles` on 16 nodes, reads a second | 167,000 | 277,000 | 67,000 | 240,000 |
| Its p99, ms | 0.78 | 1.01 | 1.34 | 1.50 |
| Its longest overwrite, ms | 8 | 43 | 10 | 14 |

`tiles` ran for 7 s from cold, over 3.2 GB of textures, and kept all the cores busy. Its p99 did not improve, and its overwrites were slower.
**A cold file in 4 KiB reads was to reach 1 GiB/s, and reaches a tenth of that:** the round trip is the limit, not the disk.

## Memory

Bytes take what inodes and tree nodes leave of `--cache-size`. The tree nodes gave up a sixteenth, which is always theirs.

**Wrong guess: that counting the bytes bounds the memory.** With a cache of 256 MiB, after a stream, scattered tiles, small files and a stream again,
the node had grown by 510 MiB.

| Tried | Grown by, MiB |
|---|--:|
| mimalloc as it comes | 485 to 510 |
| Its delay before purging at 20 or 100 ms | 470 to 490 |
| No delay. Not taken, since every freed buffer of a stream is then faulted in again. | 300 |
| A purge whenever a sixteenth of the cache has turned over. The PDU's digest kept out of its data's allocation, where 4 bytes took 64 KiB to 80. Runs charged by their size class. | 450 |
| **The same, purging pieces of 64 KiB** | 321, and 378 at the peak |

By default it purges only whole huge pages, and an inode that was loaded between two assets holds on to each. An arena of our own would bound the
memory exactly, but needs a copy of each run or a second allocator below iSCSI. It was not built.

Hundreds of nodes on one machine would fill any memory, so the cache halves while the machine has less than a sixteenth available.
