# Runs at scale, up to `4eb8f01`

All are of code that still let the kernel cache names and reads, and was about twice as fast as `4eb8f01`. [docs/scale.md](../../tools/bench/scale.md) has what still holds.

Separate machines, many nodes, much data and age. [bench.md](../../tools/bench/README.md) defines the workloads and what is counted.
Each figure is from one run, of 15 s unless it says otherwise. Those from separate machines predate [trails](../decisions/trails.md) and
[cheaper holders](../decisions/permission-checks.md).

| Aim | Seen | |
|---|---|---|
| 64 nodes on 16 machines sustain 40,000 operations a second | yes; 71,000 flat out | met |
| ... with p99 under 10 ms | 44 ms, and 76 ms for mutations | **missed** |
| Nothing wrong or lost under power loss, pauses, partitions and stepped clocks | nothing | met |
| Messages, disk commands and CPU an operation at 256 nodes within 1.5 times those at 64 | 1.3, 1.9 and 1.7 times at the same total rate | **missed** |
| Idle traffic for each node does not grow | the same from 8 to 512 nodes | met |
| 256 mount; 32 of them are replayed; service after a total crash: 30 s each | 1.9 s; 1.5 s; 11 s | met |
| 10 million files, or a million names: lookups and creates within twice their cost | medians yes; a lookup's p99 among 10 million is 3.5 times | partly |
| A walk stays within the memory bound | flat at 560 MiB for a bound of 512, from Linux 6.18 on | nearly |
| Mount, statfs and recovery do not slow up to 1 PB | no change | met |
| fsck of 10 million files in a minute and 2 GB | 39 s, 1.1 GiB | met |
| Aged: `farm` keeps 80%, and no `ENOSPC` above 1% free | 81 and 111%; none | met |
| Aged: a 64 MiB frame lies in few extents | 19 to 45 in seven tries of eight, and once 764 | partly |

## The machines

Virtual machines on AMD EPYC with Linux 6.18. Nodes ran on machines of 4 cores and 16 GiB, and the disk on one of 8 cores and
32 GiB, stored in memory except for the tests of its power loss. One-machine figures are from such an 8-core machine.

The network is a tunnel that runs on the machines' own cores, and is much slower than a studio's. A round trip takes about
1 ms, and **an idle 4 KiB read 1.4 ms**. The disk's machine delivers **about 480 MB/s in all**, or 64,000 small reads a second at 2 ms.
Machines differ by up to a factor of two. One that lost 40% of its time to its host took part in the fault tests, and in none of the other figures.

## Separate machines

`farm`, four nodes to a machine. CPU is in cores: the node processes together, and the nodes' machines in all, which adds the
driver, the kernel and the tunnel.

| Machines | Nodes | Asked for | Operations/s | p99 | of mutations | Disk, MB/s | Node CPU | Machine CPU |
|---|---|---|---|---|---|---|---|---|
| 2 | 8 | flat out | 22,500 | 25 ms | 39 ms | 137 | 2.4 | 5.6 of 8 |
| 4 | 16 | flat out | 34,700 | 33 ms | 57 ms | 221 | 4.3 | 11 of 16 |
| 8 | 32 | flat out | 53,900 | 46 ms | 83 ms | 343 | 8.0 | 22 of 32 |
| 16 | 64 | flat out | 71,000 | 74 ms | 160 ms | **490** | 13 | 39 of 64 |
| 16 | 64 | 40,000 | 40,000 | 44 ms | 76 ms | 281 | 9.4 | 30 of 64 |
| 16 | 64 | 8,000 | 8,080 | 25 ms | 41 ms | 68 | 3.4 | 13 of 64 |

**What limits the rate** at 16 machines is the disk's link. Three quarters of its bytes are reads, since each node fills its own
cache with the assets; these short runs never get past that. The disk's process uses about one core. Below the limit the rate
grows about 1.5 times with each doubling: the same work is spread over more caches, and a fixed number of threads (8 a node) waits for round trips.

**What sets the p99** is round trips in a row. A cold file costs four messages and its reads; a create in a hot directory costs lookups at the owner, a
commit here and a commit there. A step's calls are due 1 ms apart, so at 1.4 ms a command its later calls are charged for the earlier ones. No rate that
was tried is under 10 ms on this network.

### Faults

All at 40,000 a second on 64 nodes. Each driver checks freshness only among its own machine's nodes, and dies with the machine. So a second
program, not in this repository, wrote and closed numbered files on every machine, kept the confirmations out of the power loss's reach, and had three other
machines read each file as soon as it was confirmed. At the end every confirmed file was read back.

| Fault | What happened | Longest wait on a healthy node |
|---|---|---|
| Two machines fall silent and lose power | 8 nodes fenced after 3.0 s, each replayed in under 0.3 s | at most 6.3 s (the run's longest) |
| One is paused for 9 s | fenced; its mounts end when it wakes | 3.7 s |
| One is paused for 1 s | it keeps its mounts | |
| Two are cut off from the other nodes for 12 s, and remount all the while | evicted each time | 5.8 s |
| One is cut off in one direction for 9 s, likewise | evicted each time | 6.3 s |
| Two clocks step by an hour, one each way, and the disk's by a day; then back | nothing | |
| The disk's machine loses power for 9 s; later for 7 s, together with a machine of nodes | no other node is fenced | 27.6 s |
| The disk and every node lose power | all are mounted 2.6 s after they start | |

**No wrong answer, no hung call, and no error but on nodes that were fenced.** Of 85,000 confirmed files none was lost, none of 251,000 reads across
machines was stale, and `fsck` was clean both times. Four answers lacked a dead node's unconfirmed change, which is allowed.

The 27.6 s is a backlog: work stays due while the disk is away, and this link has little room above 40,000 a second to catch up.
Just after the one-way cut had healed, two machines still could not reach each other for 3 s, and the healthy one was evicted
in place of the one that kept coming back. Ties now go the other way.

The first six faults were repeated after that fix, on 16 other machines: again nothing was wrong, lost (of 47,000 files) or hung, `fsck` was clean, and only
the machines that were hit lost their mounts. The longest wait was 5.4 s, and 1.4 s for files that the victims had never touched.

![The first six faults](plots/scale-faults.svg)

## Many nodes

`farm` on 16 machines (8 nodes on 2), with everything counted: heartbeats, and filling the caches.

| Nodes | Operations/s | Messages an operation | Disk commands | without the idle ones | Node CPU | p99 | of mutations |
|---|---|---|---|---|---|---|---|
| 8 | 8,000 | 1.9 | 0.39 | 0.37 | 160 µs | 14 ms | 26 ms |
| 64 | 8,000 | 3.3 | 0.61 | 0.46 | 420 µs | 25 ms | 41 ms |
| 256 | 8,000 | 4.4 | 1.14 | 0.50 | 730 µs | 31 ms | 48 ms |
| 256 | 32,000 | 3.5 | 0.70 | 0.54 | 410 µs | 82 ms | 148 ms |

At the same rate *for each node*, 256 cost 1.05, 1.15 and 0.97 times what 64 do. At the same *total* rate the miss is the fixed cost of a node, shared among fewer
operations, and colder caches. An idle node sends 20 packets and 20 disk commands a second and uses 0.2 to 0.9% of a core, at 8, 64, 256 and 512 nodes alike.
Since these runs, [a fifth of the wake-ups have gone](../decisions/idle-cost.md) at both sizes, which leaves the ratios as they were.

Three later runs on one machine of 32 cores (`7b6e0e1`, `allmend measure --nodes 256`), at 32,000 operations a second in all: 256 nodes used 18.9, 18.7 and 20.0 cores
where 64 used 13.9, 12.2 and 10.2, which is 1.4 to 2.0 times. With 32 of the 256 killed at once, the longest wait was 1.2 to 1.3 s, and 0.3 to 0.6 s for untouched files.

| | 256 nodes | 512 nodes |
|---|---|---|
| All mount at once | 1.9 s | 4.2 s |
| 32 are killed at once: all replayed | 1.5 s, under load; longest wait 1.5 s | 1.5 s, idle |
| All are killed and started again: all mounted | 7.0 s | 30, 29 and 20 s |
| ... and each has read and written a shared directory | 11 s | about 10 s more |

The last two rows are older than the cure for a total crash: [one node now changes the view for all, and one rebuilds the lock tables](../decisions/view.md#one-node-writes-for-a-crowd).
On eight machines of 8 cores, 512 nodes that were all killed have each written and listed a shared directory again after 4.5 to 6.0 s.

## Much data

One machine, 8 nodes at 8,000 a second (`many`) or 4 at 4,000 (`wide`). Median and p99:

| | stat | failed lookup | create |
|---|---|---|---|
| 10,000 files | 0.40, 0.92 ms | 0.26, 0.46 ms | 0.80, 1.25 ms |
| 10 million files | 0.44, 3.13 ms | 0.07, 1.60 ms | 0.38, 1.63 ms |
| 10,000 names in a directory | 0.41, 1.14 ms | 0.26, 0.50 ms | 0.86, 1.29 ms |
| a million names | 0.49, 1.85 ms | 0.22, 0.70 ms | 0.66, 1.41 ms |

The large volume lay on a compressed RAM disk, and there nearly every stat reads it. The small one's ten directories are contended, which is probably why
its creates are the slower. The 10 million files were made in about 5 minutes, and take 4.06 KiB each.

**A walk.** `du` over all 10 million, 12 at a time on one node, took 609 s. That node rose to 560 MiB, with `--cache-size` at 512M, and stayed there; the kernel held
about 125 MiB for it. Each of the seven keepers grew by at most 10 MiB. Their `farm` went from a p99 of 2.1 ms to 3.2 ms, on the same 8 cores.
A kernel older than 6.18 cannot be asked to drop inodes. It then keeps about 1.1 KiB for each file, and the node 0.3 KiB, until the machine is short of memory.

| Volume | mkfs | mount | first statfs | recovery of an idle node |
|---|---|---|---|---|
| 100 GB | 0.03 s | 0.06 s | 2.2 ms | 0.70 s |
| 200 TB | 0.03 s | 0.07 s | 3.0 ms | 0.70 s |
| 1 PB | 0.26 s | 0.06 s | 2.3 ms | 0.70 s |
| 200 TB with 10 million files | | 0.08 s | 4 ms | |

Unlinking a preallocated terabyte takes 0.2 ms, and its space is back in a second; a sparse terabyte in 262,144 extents is no slower.
Preallocating it took 7 to 16 s. statfs asks every mounted node, at most ten times a second.

### A billion files, on paper

- **Space:** 4.2 TB of inodes and directories, 0.4% of a petabyte.
- **A call:** an inode's number is its address, so only a directory's own size adds reads, one for each hundredfold. Caches, locks, journals, mount, statfs
  and recovery are bounded by settings and nodes, not by files.
- **A walk:** 17 hours from one node at the rate above, and far longer where a cold stat takes milliseconds. Spread it over the nodes.
- **fsck is what does not fit:** at 3.9 µs and 116 bytes a file it needs 65 minutes, a disk that reads 1 GB/s, and **108 GiB of memory**.

## Age

One machine, 4 nodes and a 21 GiB volume, filled to 95% and written over ten times with files of 4 KiB to 64 MiB, deleted at random.

| Written in | `farm` before | after | `ENOSPC` meanwhile | Free at the first `ENOSPC` | Extents of a 64 MiB frame, 8 tries |
|---|---|---|---|---|---|
| 540 s | 52,800, 52,900 | 58,000, 59,800 | none | 0.004% | 30 to 358, mean 175 |
| 248 s | 46,000, 53,800 | 37,900, 43,100 | none | 0.005% | 114 to 719, mean 346 |

Those runs came before pools [kept long runs for large files](../decisions/age.md). Since then, on a busy machine, where `farm` was not compared again:

| Written in | `ENOSPC` meanwhile | Free at the first `ENOSPC` | Extents of a 64 MiB frame, 8 in a row |
|---|---|---|---|
| 540 s | none | 0.004% | 19, 33, 31, 31, 41, 40, 45, **764** |
| 248 s | none | 0.002% | 54, **508**, 58, 62, 89, **416**, **973**, 85 |

So a frame usually lies in pieces of about 2 MiB, and in hundreds of crumbs when no run is left. Nothing ever moves a block, and a deleted file keeps its blocks for a second: the eight frames hold half
of what is free, and the faster churn over four fifths. In the simulator the median of 234 large files fell from 211 extents for each 64 MiB to 29, and nine in ten have at most 45.
A volume this small has groups and pools of only 21 MiB; a large one was not aged.

## Sizing a SAN

From the runs above, whose caches were cold. The last column is five times the one before it, in all but the idle part.

| | 64 nodes, 40,000 operations/s | 256 nodes, 32,000 | 256 nodes, 160,000 (on paper) |
|---|---|---|---|
| Reads a second | 5,900 | 9,500 | 37,000 |
| Writes a second, all with FUA | 12,800 | 13,100 | 55,000 |
| of both, when idle | 1,300 | 5,100 | 5,100 |
| MB/s read | 212 | 238 | 1,200 |
| MB/s written | 69 | 57 | 280 |
| Messages a second between nodes | 103,000 | 113,000 | 570,000 |
| Sessions | 64 | 256 | 256 |
| Registrations | 65 | 257 | 257 |
| Journals, at 256 MiB a slot | 16 GiB | 64 GiB | 64 GiB |

- **Add your frames.** `farm` writes 600 of 64 KiB a second; real ones are a thousand times larger, and their bytes come on top.
- **Leave twice the room,** or a backlog drains slowly. Heartbeats share the link: a node whose 512-byte write takes over 250 ms is suspected.
- **Latency counts more than rate.** A mutation in a shared directory waits for two durable writes in a row, and a lock's handoff for three.
- **Registrations** are one a mount and one for the volume. Allow twice that, since after a total crash the new mounts register before the old are fenced. Many arrays
  stop at 64 or 256 for a LUN, so ask.

## Repeating it

On the disk's machine, and then on each of 16 others with `I` from 0 to 15:

    allmend disk serve --dir /dev/shm/disk --size 200T --listen 0.0.0.0:3260 &
    allmend mkfs iscsi://127.0.0.1:3260 --slots 256 --journal-size 64M

    for n in 0 1 2 3; do mkdir -p /mnt/a/$n; allmend mount iscsi://DISK:3260 /mnt/a/$n --name $(hostname)-$n & done
    allmend bench /mnt/a/* --part $I/16 --name run1 --record part$I.json --rate 40000 -d 15s --warm-up 15s --marks marks
    allmend bench --merge part*.json --svg farm.svg        # on one, with all the records

Flat out is `--threads 8 --warm-up 10s` without `--rate`; 256 nodes are 16 mounts on each. Costs are differences of
`getfattr --only-values -n user.allmend.stats MOUNT`. Announce faults as [bench.md](../../tools/bench/README.md#faults) says, and keep the disk on a real
file system to cut its power. On one machine:

    allmend measure --nodes 8 -- -w many --scale 100 --rate 8000 -d 15s --warm-up 30s     # 42 GB; see --dir
    allmend measure --nodes 4 -- -w wide --scale 10 --rate 4000 -d 10s
    scripts/age URL MOUNT... --seconds 540      # a 22G disk with --slots 16 --journal-size 64M
    allmend bench MOUNT... --scale 0.05 -d 10s  # before and after
    cargo test --profile sim -p allmend-fs --test fs age:: -- --include-ignored --nocapture      # simulated
