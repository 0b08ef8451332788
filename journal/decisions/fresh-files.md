# Fresh files in bulk

**Problem.** A farm starts each job on all nodes at once, from files that have just been published. A first `stat` of such a file cost 5.7 messages, and the
[prefetcher](prefetching.md) did not help: it wanted a listing first. It had also been tuned on `cold`, which imitates programs. `scripts/trees` runs the real ones, and showed that it failed most of them.

**The floor.** Locks of 64 files that one node made in a row share a partition, so six messages can carry them all: 0.09 a file for the first reader, and 0.06 for a later one.
Small files that were written together lie together, and one command can read 60 blocks of them. What is left is the kernel's requests: one for a `stat`, and three for `ls -l` or a removal.

Times marked † are from two cores of a machine with a load of 130 to 400. Trust their counts.

## What real programs did

| Program | Why it was not served |
|---|---|
| `rm -r` | It lists each directory twice, first to see whether it is empty. The second listing began a new walk, so every lock was asked for twice. |
| `ls -lR` | 3.3 messages a file. We rewrote the prefetcher without finding out which rule it broke. |
| `tar --compare`, a scene's loader, the dynamic linker | They list nothing. |
| `cp -r` after `du` | Only a missing lock counted as a miss, so no contents were fetched. |

## The rule now

The second is a sign of the rest, at every level (`names/prefetch/visits.rs`). The second miss in a directory fetches its files, and the second directory that is entered fetches those beside it.
A miss is any wait that could have been spared: for a lock, for an exclusive one, or for contents. Removal is prefetched only along a known order, and goes on to other directories only below one that was listed.

| † 4 nodes, files of up to 8 KiB | messages a file, before | after | with 1 ms on each message and command, 2,000 files, s | after |
|---|--:|--:|--:|--:|
| `rm -r` | 0.80 | 0.11 | 2.32 | 0.47 |
| `du` | 0.39 | 0.07 | 0.97 | 0.35 |
| `ls -lR` | 3.29 | 0.06 | 4.41 | 0.30 |
| `tar --compare` | 4.99 | 0.10 | 14.9 | 0.54 |
| `cp -r` after `du` | 0.05 | 0.03 | 8.47 | 5.09 |
| Python, for each of 450 imports | 1.20 | 0.98 | 1.65 | 0.78 |
| untar | 0 | 0 | 4.82 | 4.99 |

The messages are those of this rule alone. The times have the changes below too.

| 64 nodes on a quiet machine, one run each | before | after | MooseFS |
|---|--:|--:|--:|
| `start`, s | 2.46 | 2.14 | 6.55 |
| its second job, s | 0.73 | 0.80 | 4.58 |
| its messages an operation | 0.9 | 0.2 | |
| `start` with `--latency 1ms`, s | 9.62 | 2.21 | |
| `mdtest`, operations a second | 14,300 | 15,800 | 36,100 |
| its messages an operation (the floor is 1) | 5.1 | 2.6 | |
| `mdtest` with `--latency 1ms` | 2,100 | 2,590 | |

That was at "Prefetch what one node has made in a row in an owned directory", before the last three rows below, and before owners stopped confirming under the directory's lock.

## What each further change gains

| Change | By itself |
|---|---|
| *Series.* In an owned directory the entries are elsewhere, so the creator is asked what it made next. The names come with the locks, which spares the owner the lookups. | All that `mdtest` gains above. † On 8 nodes, 2,080 to 3,870 a second. |
| A copy leaves the size to its reply, from Linux 5.17. `cp` uses `copy_file_range`, and the node raised each size by a notification from another thread. | † `cp -r` of 5,000 files, 5.5 to 1.9 s. |
| A creator that has let go is not recalled for readers. | In the locks' test, at most one recall for each keeper where there was one for each key. Not measured on mounts. |
| Readers that try a lock together all get it. A keeper refused every try but the first, so nodes that started together undid each other's prefetch. | † `start` on 8 nodes: 0.058 refusals an operation to none, and 0.22 messages to 0.09. |
| Small files that lie together are read in one command. | † `tar --compare`, 0.57 reads a file to 0.05. `start`, whose publisher writes many directories at once, 0.29 an operation to 0.20. |
| A prefetched lock joins the line for eviction as used. In a full cache the second chance went to what a walk had left behind, and what lay ahead was evicted. | † `du` of 150,000 names in one directory: 1.98 grants a file to 1.00, and 20 s to 10. At first it took 35 s. |

**Why not skip every recall below the watermark?** The creator's answer brings the inode, which spares each reader a read of the disk, and in a batch it costs two messages for 64 files. It is needless only once the creator has evicted the key.
The publisher is recalled once for each file, however many nodes start.

**Busy writers.** A try used to succeed whenever no call was running on the file. It is now refused while the file is open, and for up to half a second after a change under a lock that was fetched.
At first a prefetched exclusive lock counted as such a change. Two `rm -rf` then refused each other four times for each name, and took † 9.8 s for 10,000 names where they had taken 4.2. They now take 2.6.

## What it costs `farm`

† On 8 nodes at 3,000 a second, from cold: 2.62 messages an operation against 2.60, 0.25 shared requests for files against 0.205, and 0.29 to 0.30 disk reads against 0.27. So it is not quite nothing.
The first version fetched 500 frames after eight misses among them, and `farm` on 64 nodes then had 3.7 messages where it had had 3.0. That has not been measured again.

We made four guesses at the remaining requests, and each is now a rule: no guess in a directory that changes meanwhile, none among fewer than four files, three files in a row for a series, and no order
by place across creators. The count hardly moved. A log of the plans then showed the causes in one run, and should have come first:

- A poller misses two new frames of one node, whose id sorts before that of the node which made the 500 old ones. That passed for the start of a walk in the order of birth. The next file must now be by the same node.
- A follower misses two logs of one node, and tries for up to 128 others of that node.

Both need two misses by one creator, and so should be rarer with more nodes.

## What is still slow

| † s | Allmend | MooseFS | Where the time goes |
|---|--:|--:|---|
| untar, 5,000 files | 1.5 to 2.4 | 7.3 | Eight requests and two durable writes in a row for each file. |
| `rm -r` of them | 0.66 | 0.61 | Three requests a file, and the creator's handoff. The largest function, the seal, has 6% of the nodes' time. |
| `du` of them, first and again | 0.56, 0.17 | 0.14, 0.13 | A lookup for each file. The first time, a third of the nodes' time is the kernel clearing fresh pages: a cached inode takes 4 KiB, though most of that is a gap. |
| Two `rm -rf`, 10,000 names | 2.6 | 1.9 | The directories get owners. 100,000 names took 37 s, with 1.4 writes and 2.8 grants each. A million were not tried. |
| 500 threads, 5,000 rounds of `mkdir`, `rename` and `rmdir` in one parent | 7 to 10 | 5.4 | The kernel takes them one at a time, and the longest round waits 0.8 to 1.2 s. Of its 19 requests, nine check the changing parent, and two expire a name that was trusted a moment before. |

## `READDIRPLUS`

† A server that does nothing, with our timeouts and 10,000 names in one directory. The best of three:

| | requests a name | with it | s | with it |
|---|--:|--:|--:|--:|
| `ls -l` | 3.00 | 2.01 | 0.40 | 0.31 |
| `du` | 1.00 | 1.01 | 0.23 | 0.23 |
| A bare listing | 0.00 | 0.01 | 0.007 | 0.085 |

`ls -l` keeps its two `GETXATTR`s. `du` lists everything first, and by then the attributes' 40 ms are over, so it could gain only in small directories. A poller would pay twelve times as much.
It is [not exact yet](gates.md#what-was-left-out) either, and was not built. It remains the only way to beat MooseFS's `du`.
