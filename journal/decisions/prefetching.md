# Prefetching for a walk

The rules for when to prefetch have since been [replaced](fresh-files.md).

**Problem.** Every job starts by reading what other nodes made, and each such file costs a lock of its own: four hops, and often a disk read. `rm` waits
twice, for a shared lock and then for an exclusive one.

## When to prefetch

- *At every listing,* as READDIRPLUS would. Render nodes poll directories of 500 frames and look at one or two.
- *At any miss,* fetch the file's siblings. That does the same to anyone who reads one asset.
- *Behind a walk:* a listing, followed by lookups that miss. Chosen.

The first version (`ab92d23`) wanted three names in the order of the listing, then fetched 32 locks at a time, in that one directory. On 2,000 files with
1 ms added to every message, that took `du` from 13.7 s to 1.0 s. But it began again in every directory, with four lock waits in a row, and a real tree has 20 to 100
files in each. It did nothing for a program that sorts the names, or for the first `read` of each file.

## What replaced it

One predictor follows the whole walk (`names/prefetch/walk.rs`).

- **The order is inferred.** Programs go in the order of the listing (`du`, `tar`), of the names (`rsync`, a shell's `*`) or of the inode numbers (`cp -r`), and not
  always the same for files as for subdirectories. The node tries each order, and takes the one that puts the visited entries first.
- **With no order, as in Python's imports, it is the ski-rental rule:** a directory is fetched once its misses have cost as much as all of it would. One miss is
  counted as 32 files in bulk. The same ratio is the credit that each step earns, so a wrong guess wastes a bounded multiple of the work that was done.
- **After two subdirectories it goes on through the tree.** One is not enough: `ls; rm -r one` must not lock the siblings exclusively.
- **It does what the walk does to most files:** it reads those up to 64 KiB, or locks them exclusively. Such a walk gets a lead of 512 files, and any other 16,384.

No new lock message was needed. Files that one node made in a row share a partition of the lock table, and what is asked for in one turn of the event loop travels
together. So a writer, a hard link and the wait after a death cost what they did, except that a walker which dies holds shared locks on files that it never reached.

`cold` on three machines of two cores, 1 to 2 ms apart, before polling (see below). The first two columns are from the same machines, and the third from three others.
One run each. The new code was built without link-time optimisation and the old with it, which we learned only afterwards, so the table is biased against the new.

| seconds | `ab92d23` | prefetching | the same |
|---|--:|--:|--:|
| `du`, 50,000 files | 10.7 | 5.3 | 6.7 |
| the same again | 2.9 | 3.2 | 3.6 |
| `ls -l`, 10,000 files in one directory | 2.4 | 3.5 | 4.0 |
| the same again | 2.1 | 2.5 | 3.0 |
| imports, 600 files | 1.8 | 0.40 | 0.51 |
| `rsync -a`, 2,000 files | 14.3 | 9.0 | 10.7 |
| `rm -r`, 5,000 files | 2.0 | 1.5 | 1.8 |

`ls -l` got slower. One large directory was the old code's best case, and the new [kernel boundary](kernel-boundary.md) sends a `LOOKUP` for each of the three calls on a file.

**Attributes in the directory entry,** the other design, has not been built. It could save at most the difference between a first walk and a second.

## A wrong guess: that locks were most of the cost

The second `du` waits for no lock, and still took 60 µs a file. That is two wake-ups of a halted processor for each call. [Wake-ups](wake-ups.md) had tried polling
after every reply, and it had made `farm` worse: most bursts there are a few calls long, and each ends with a wasted poll. So the node now polls only after 16 short
waits in a row (`fuse/src/polling.rs`).

| `cold --scale 0.3`, 8 cores, no added latency, three runs, ms | sleeping | polling |
|---|--:|--:|
| `du` | 1,200 / 1,740 / 1,340 | 580 / 1,180 / 780 |
| the same again | 1,020 / 1,660 / 1,040 | 360 / 560 / 450 |
| `ls -l` | 940 / 1,240 / 950 | 360 / 540 / 440 |
| imports | 100 / 100 / 106 | 50 / 67 / 79 |
| `farm` on 16 nodes, thousands a second | 22.7 / 24.1 / 32.4 | 24.7 / 22.6 / 28.2 |

With every core busy that version lost: `rm -r` took 204 and 210 ms against 55 and 52, and untar 600 and 310 against 160 and 120. We suppose that a node which polls uses up
the credit that lets it preempt a renderer. It now polls only while `/proc/loadavg` shows a processor to spare.
