# Attributes in the directory entry, against locks in bulk

**Problem.** A first `stat` of another node's file needs that file's lock and inode. There are two ways to make the cost follow directories instead.

- **Locks and inodes in bulk** ([prefetching](prefetching.md)). Every file keeps its own lock, and a walk fetches hundreds in one message. Chosen.
- **Attributes in the entry.** `close` copies them into the file's directory entry, and readers go by the directory's lock alone. Whoever changes the file first takes them out, with that lock held
  exclusively. This is commit `d70e6ac`, which is built only far enough to measure. It leaves out taking the files' attributes back from the kernel, which could only add to a writer's cost.

Both had [READDIRPLUS](readdirplus.md). Three machines of 8 cores, each with the whole cluster on it and `--latency 1ms`, one run of each design on each.

| ms | in bulk | in the entry |
|---|--:|--:|
| `du`, 25,000 files | 1,630 / 1,290 / 1,210 | **555 / 534 / 705** |
| `ls -l`, 5,000 | 988 / 745 / 847 | **620 / 548 / 600** |
| `rm -r`, 2,500 | 751 / 687 / 665 | **409 / 520 / 395** |
| `rsync -a`, 1,000 | **4,600 / 4,640 / 4,440** | 7,820 / 7,530 / 7,140 |

Then three nodes walk a tree of 20 directories, and its maker changes it (`scripts/entry-costs` in that commit).

| ms for each | in bulk | in the entry |
|---|--:|--:|
| An append, the first in its directory | **9.5 / 10.3 / 8.8** | 15.9 / 13.6 / 13.7 |
| The later ones there | 9.8 / 10.0 / 9.0 | **7.8 / 6.7 / 7.6** |
| A hard link, the first in its directory | **7.7 / 7.3 / 7.7** | 13.2 / 11.5 / 11.5 |
| The later ones | 7.1 / 7.0 / 7.3 | **4.7 / 5.7 / 5.1** |
| An append, after the three have each looked at another file there | **10.1 / 9.8 / 9.4** | 33.4 / 32.3 / 29.8 |
| An append, just after the death of a node that had looked at one other file there | **8 / 16 / 20** | 675 / 653 / 703 |

**The last row decided it.** With attributes in the entry, a node that has looked at one file holds every file of that directory, so its death stalls writers of files that it never touched. The row above it is a
render farm's usual state: one node writes frames while others poll beside it. `rsync` probably lost because the prototype stopped prefetching the files that it then read, which could be mended.

The price of the choice is real. On separate machines the prototype's first `du` was 5 times as fast as MooseFS's, and ours is 2.3 times.

**A wrong guess:** that entries could save little, since locks were only a part of a first walk. That held only while each file also cost a FUSE request.
