# What another node's files cost

The `cold` workload on the code of `1ecab67`, as it was before its last rebase, with [locks in bulk](prefetching.md), [READDIRPLUS](readdirplus.md) and the [one-write close](one-write-close.md).

## On separate machines

Three groups of three machines with 4 cores: a server, a maker and a user. A round trip took 1 to 3 ms, and processors differ between machines. Each group ran each system once, and each began with another. `--scale 0.2`, in ms.

| | Allmend | `ab92d23` | MooseFS | aim | |
|---|--:|--:|--:|---|---|
| `du`, 10,000 files | 677 / 714 / 913 | 3,020 / 2,730 / 4,790 | 1,620 / 1,660 / 1,830 | 3 times MooseFS | **missed:** 2.0 to 2.4 |
| again | 145 / 158 / 178 | 992 / 838 / 1,230 | 1,420 / 1,610 / 1,880 | no slower | met |
| `ls -l`, 2,000 | 355 / 381 / 520 | 744 / 593 / 794 | 845 / 1,020 / 1,020 | 3 times MooseFS | **missed:** 2.0 to 2.7 |
| again | 253 / 243 / 297 | 497 / 443 / 534 | 834 / 882 / 1,100 | no slower | met |
| imports, 120 | 180 / 172 / 261 | 475 / 473 / 451 | 1,610 / 2,070 / 1,540 | 3 times MooseFS | met: 5.9 to 12 |
| again | 30 / 26 / 34 | 34 / 30 / 27 | 925 / 1,240 / 816 | no slower | met |
| `rm -r`, 1,000 | 421 / 330 / 439 | 603 / 600 / 876 | 2,140 / 4,570 / 1,820 | 3 times MooseFS | met: 4.1 to 14 |
| `rsync -a`, 400 | 3,180 / 3,190 / 3,190 | 4,370 / 3,970 / 3,910 | 14,870 / 16,820 / 12,840 | twice `ab92d23` | **missed:** 1.2 to 1.4 |
| untar, 1,000 | 4,140 / 4,260 / 4,100 | 5,760 / 6,190 / 5,770 | 23,260 / 27,090 / 16,550 | twice `ab92d23` | **missed:** 1.4 to 1.5 |

## With `--latency 1ms`

Three machines of 8 cores, each with three nodes and the disk. `--scale 0.5`, in ms. MooseFS has no such option, and this kernel no `netem`, so it is not here.

| | Allmend | `ab92d23` |
|---|--:|--:|
| `du`, 25,000 files | 1,630 / 1,290 / 1,210 | 10,460 / 10,420 / 10,060 |
| again | 378 / 394 / 343 | 2,240 / 2,380 / 2,240 |
| `ls -l`, 5,000 | 988 / 745 / 847 | 1,510 / 1,570 / 1,380 |
| again | 621 / 545 / 690 | 1,320 / 1,280 / 1,380 |
| imports, 300 | 282 / 204 / 254 | 949 / 951 / 932 |
| again | 84 / 69 / 66 | 115 / 123 / 130 |
| `rm -r`, 2,500 | 751 / 687 / 665 | 2,170 / 2,080 / 1,850 |
| `rsync -a`, 1,000 | 4,600 / 4,640 / 4,440 | 6,960 / 6,940 / 6,130 |
| untar, 2,500 | 6,090 / 5,480 / 5,560 | 9,100 / 8,540 / 7,640 |

A real `du` of 10,000 files had its node send 79 messages, which is 0.008 for each first `stat`. An `ls -l` of 3,000 sent 42. The aim was under 0.2.

## On 64 nodes

`83ed253` on one quiet machine of 32 cores, three runs, in ms.

| | | aim | |
|---|--:|---|---|
| Imports of 120 files on one node | 86 / 79 / 78 | | |
| On 63 at once: the median | 172 / 162 / 150 | | |
| The slowest | 219 / 202 / 178 | twice one | **missed:** 2.3 to 2.6 |
| With `--latency 1ms`, on one node | 145 / 129 / 131 | | |
| On 63 at once: the median | 270 / 238 / 256 | | |
| The slowest | 564 / 615 / 528 | twice one | **missed:** 3.9 to 4.8 |
| `farm`'s p99 at 40,000 a second, warm | 5.0 / 7.7 / 4.0 | | |
| Cold, from its second to its sixth second | 307 / 32 / 11 | 1.5 times warm | **missed:** 2.8 at best |

The median node takes about twice what one does alone. Why the slowest takes so much longer was not traced; the 64 nodes, the driver and the disk share 32 cores.
A cold `farm` sends 3.1 messages for each operation, and a warm one 1.5. It picks its assets at random, four to a directory, and lists none of those, so there is no walk to prefetch for, and each first use
waits for a lock and a read. The 307 ms was the machine's first run of `farm`, and was not explained either.

## What limits it

- **A first `du`:** the lock and the 4 KiB inode of each file, about 55 µs of its 70. [Attributes in the entry](attributes-in-entries.md) removed two thirds of that, at a price that we would not pay.
- **`ls -l`:** two `getxattr` requests for each file, which the kernel cannot cache. A second run, with every lock at hand, takes two thirds of the time of the first.
- **Untar and `rsync`:** one durable write for each file, since `close` promises that, and the FUSE requests around it. Halving the writes could have doubled the speed only if nothing else took time.
