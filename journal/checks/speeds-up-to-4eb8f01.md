# Speeds, up to `4eb8f01`

Every series that was measured, newest first. "Present" and "last" mean the day on which a section was written. [docs/performance.md](../../docs/performance.md) has the current figures.

All figures come from `allmend bench`. [bench.md](../../tools/bench/README.md) defines the workloads and what is counted, and [scale.md](../../tools/bench/scale.md) has many nodes,
much data and separate machines. Unless it says otherwise: 64 nodes, 200 TB, 32 virtual cores, the disk in memory, and every promise on.

## What the fixes cost

The [fixes since `548bb41`](../../CHANGELOG.md) send every read, every name of a path and most permission checks to the node. Each of two later commits alternated with `548bb41` three times,
on a machine that ran nothing else. `faa38be` has the rules for pages and names. `9aebec6` has the kernel's permission checks and confirmed requests too.

    allmend measure --case farm --case 'farm --rate 40000' --case private --case hotdir -- --warm-up 3s -d 6s

| | `548bb41` | `faa38be` | `548bb41` again | `9aebec6` |
|---|---|---|---|---|
| `farm`, thousand operations a second | 71.2 / 91.7 / 96.7 | 67.6 / 64.6 / 71.4 | 80.0 / 96.0 / 94.4 | 38.7 / 38.1 / 39.1 |
| ... FUSE calls and messages for each | 3.0, 2.4 | 7.4, 2.6 | 3.0, 2.4 | 15.8, 4.9 |
| ... p99 at 40,000 a second, in ms | 6.0 / 8.5 / 5.9 | 53 / 38 / 13 | 6.6 / 12 / 7.2 | 6,400 / 6,600 / 6,200 |
| `private`, thousand operations a second | 273 / 261 / 291 | 212 / 218 / 219 | 238 / 242 / 263 | 120 / 121 / 123 |
| `hotdir` | 17.5 / 17.4 / 19.0 | 17.6 / 17.7 / 17.5 | 16.3 / 15.9 / 15.9 | 8.1 / 8.3 / 9.0 |

`208d26d` confirms more of an owner's changes, and runs its nodes and the disk at nice -10. It was measured in the same way, and so were `19096e4` and `4a676cf`, which is nearly the present code.

| | `548bb41` | **`208d26d`** |
|---|---|---|
| `farm`, thousand operations a second | 76.5 / 87.2 / 91.9 | 35.4 / 35.5 / 37.2 |
| ... FUSE calls and messages for each | 3.0, 2.4 | 15.8, 4.9 |
| ... p99 at 40,000 a second, in ms | 6.5 / 8.7 / 6.3 | 6,600 / 6,800 / 6,500 |
| `private`, thousand operations a second | 237 / 244 / 239 | 107 / 102 / 106 |
| `hotdir` | 15.9 / 13.9 / 15.8 | 6.2 / 6.4 / 6.5 |

| | `548bb41` | **`19096e4`** |
|---|---|---|
| `farm`, thousand operations a second | 83.6 / 95.0 / 101.8 | 37.4 / 40.0 / 39.9 |
| ... FUSE calls and messages for each | 3.0, 2.4 | 15.8, 4.8 |
| ... p99 at 40,000 a second, in ms | 8.8 / 6.5 / 7.0 | 5,400 / 4,900 / 5,400 |
| `private`, thousand operations a second | 245 / 290 / 255 | 95 / 110 / 96 |
| `hotdir` | 16.5 / 17.5 / 17.3 | 6.0 / 7.5 / 6.9 |

| | `548bb41` | **`4a676cf`** |
|---|---|---|
| `farm`, thousand operations a second | 72.6 / 91.6 / 104.1 | 34.7 / 40.2 / 41.3 |
| ... FUSE calls and messages for each | 3.0, 2.4 | 15.8, 4.8 |
| ... p99 at 40,000 a second, in ms | 10.9 / 7.6 / 5.4 | 6,100 / 5,400 / 3,900 |
| `private`, thousand operations a second | 243 / 259 / 276 | 97 / 104 / 104 |
| `hotdir` | 16.9 / 18.0 / 17.2 | 6.5 / 7.0 / 6.7 |

**None from `9aebec6` on holds 40,000 a second:** that is at or above their top rate, so the calls queue. Here 64 nodes, their drivers and the disk share 32 cores; separate machines have not been measured.
The rest of this page is of older code.

## `60a6696`

`60a6696`, alternating with `ab92d23` and MooseFS three times on a machine that ran nothing else. Each run is 4 s, flat out, after 3 s of warming up.
Neither Allmend gave a wrong answer, an error or a hung call, and fsck was clean after each run.

| thousand operations a second | **`60a6696`** | messages each | `ab92d23` | messages each | MooseFS |
|---|---|--:|---|--:|---|
| `farm`, cold | 38.4 / 53.6 / 52.4 | 2.8 | 47.3 / 49.7 / 51.9 | 2.7 | 25.5 / 28.7 / 30.9 ¹ |
| `private` | 202 / 197 / 224 | 0 | 174 / 189 / 190 | 0 | 15.0 / 18.0 / 18.9 |
| `hotdir` | 16.4 / 17.2 / 17.6 | 5.0 | 14.9 / 15.5 / 15.0 | 5.4 | 14.8 / 14.9 / 15.2 ¹ |
| `mixed` | 30.7 / 29.5 / 31.6 | 5.7 | 8.1 / 8.0 / 8.8 | 18.7 | 16.4 / 17.3 / 16.6 |
| `parents` | 47.0 / 50.0 / 53.2 | 2.1 | 29.6 / 30.6 / 33.3 | 4.9 | 17.3 / 17.3 / 14.8 |

¹ With stale answers: 35 / 38 / 51 in `farm`, and 0 / 0 / 1 in `hotdir`.

The aim of 2.5 times MooseFS is met in `parents`, and **missed** in `mixed` (1.8), `hotdir` (1.2) and `mdtest` (0.5). `farm` cannot be told from `ab92d23`. So short a run of it
depends much on the host: `ab92d23` made 70,000 to 86,000 on another. `farm --warm`, `stream`, `node` and `renames` were not measured in this series.

| 4 nodes | **`60a6696`** | `ab92d23` | `08ef9d0` | MooseFS |
|---|---|---|---|---|
| `mdtest`, thousand operations a second | 6.8 / 6.9 / 7.2 | 4.4 / 4.7 / 4.6 | 4.0 / 3.8 / 4.2 | 12.3 / 13.7 / 13.6 |
| `cold --scale 0.1`, in ms: imports on all nodes | 37 / 34 / 33 | 47 / 37 / 47 | 67 / 66 / 65 | 103 / 105 / 103 |
| `du`, 5,000 files | 659 / 654 / 660 | 742 / 658 / 715 | 2,670 / 2,610 / 2,570 | 868 / 875 / 790 |
| ... again | 342 / 359 / 367 | 600 / 510 / 571 | 236 / 242 / 197 | 812 / 841 / 737 |
| `ls -l`, 1,000 files | 197 / 218 / 230 | 561 / 491 / 502 | 679 / 637 / 561 | 757 / 816 / 716 |
| ... again | 165 / 178 / 179 | 533 / 456 / 465 | 187 / 106 / 152 | 565 / 534 / 515 |
| imports, 60 modules | 32 / 36 / 42 | 55 / 43 / 46 | 82 / 70 / 69 | 82 / 79 / 78 |
| ... again | 45 / 48 / 55 | 17 / 12 / 15 | 16 / 14 / 14 | 62 / 54 / 55 |
| `rsync -a`, 200 files | 462 / 440 / 443 | 390 / 333 / 352 | 294 / 326 / 358 | 676 / 715 / 683 |
| untar, 500 files | 505 / 452 / 490 | 464 / 413 / 433 | 233 / 233 / 196 | 949 / 1,010 / 1,030 |
| `rm -r`, 500 files | 122 / 99 / 111 | 205 / 169 / 195 | 495 / 450 / 419 | 155 / 164 / 184 |

**Three tasks have become slower** than on `ab92d23`: the second imports take three times as long, `rsync -a` a quarter longer, and untar a tenth.

![Two nodes killed every 10 s](plots/kills-60a6696.svg)

That is one run of `60a6696`: a longest wait of 0.73 s, 59 ms for untouched files, and p99s of 6.9 and 9.0 ms. It is drawn from a timeline that was rounded to
800 operations a second, and to 12% in the waits.

## The starting line

`ab92d23`, the [baseline](baseline.md) `08ef9d0` and MooseFS, under the driver that has ordinary users and the newer workloads. They ran alternately,
three times, on a machine that ran nothing else. Each run is 4 s, flat out, after 2 s of warming up. Everything
from [Against the aims](#against-the-aims) on was measured by an earlier driver, which [flattered](../decisions/bench-realism.md).

    sudo allmend measure --binary ab92d23/allmend --against 08ef9d0/allmend --against MOOSEFS --case hotdir --runs 3 -- -d 4s --warm-up 2s

| | | `ab92d23` | `08ef9d0` | MooseFS |
|---|---|---|---|---|
| `farm`, cold | thousand operations a second | 39.8 / 43.4 / 45.8 | 40.2 / 44.3 / 43.7 ¹ | 26.4 / 29.3 / 28.4 ¹ |
| `hotdir` | | 13.5 / 14.4 / 13.8 | 6.1 / 6.0 / 5.8 | 11.2 / 16.2 / 15.3 |
| `mixed` | | 7.5 / 8.4 / 8.1 | 5.2 / 6.5 / 5.9 | 16.2 / 21.8 / 20.7 |
| `parents` | | 23.1 / 28.4 / 28.8 | 12.6 / 17.3 / 15.7 | 20.6 / 22.5 / 20.2 |
| `private` | | 175 / 208 / 207 | 203 / 227 / 211 | 13.0 / 19.9 / 18.4 |
| `renames` | median rename, ms | 121 / 121 / 133 ¹ | 117 / 119 / 120 ¹ | 4.3 / 5.1 / 4.9 |
| `stream` | MiB/s written plus read | 4,840 / 7,096 / 7,167 | 6,401 / 6,421 / 7,065 ¹ | 2,366 / 4,860 / 4,880 |
| `node` | MiB/s written | 206 / 327 / 421 | 325 / 362 / 439 | 695 / 753 / 1,013 |
| | MiB/s read | 489 / 569 / 1,106 | 363 / 703 / 1,123 | 219 / 238 / 290 |
| | failed lookup, p99 in ms | 55 / 47 / 29 | 22 / 35 / 24 | 9.2 / 9.1 / 6.1 |
| | small file's close, p99 in ms | 84 / 64 / 34 | 73 / 52 / 34 | 17 / 16 / 11 |

¹ With wrong answers or failed calls. `ab92d23`: 1 / 1 / 0 in `renames`. `08ef9d0`: 2 / 1 / 0 in `farm`, 15 / 8 / 31 in `renames` and 0 / 1 / 1 in `stream`.
MooseFS, whose clients' caches are on as shipped: 28 / 34 / 37 in `farm`.

`mdtest` and `cold` are in the table above. On `ab92d23` an operation costs 5.4 messages in `hotdir`, 18 in `mixed`, 4.9 in `parents` and 29 in `renames`.

**`farm` on `ab92d23`, under each condition,** on another host, after 3 s of warming up:

| flat out, 5 s | thousand operations a second | FUSE calls | messages |
|---|---|--:|--:|
| Cold, as one user who owns everything | 77 / 95 / 91 | 2.8 | 2.4 |
| Cold | 70 / 72 / 86 | 3.9 | 2.5 |
| `--warm` | 107 / 118 / 118 | 3.8 | 1.4 |

| at 40,000, two nodes stopped | longest wait, s | for what they had only cached | untouched, ms | operations in the worst second | job time lost, s |
|---|---|---|---|---|---|
| On a schedule | 3.43 / 3.45 / 3.34 | 3.31 / 3.32 / 3.31 | 286 / 298 / 291 | 37,421 / 37,351 / 37,329 | |
| `--sequential` | 3.36 / 3.33 / 3.32 | 3.20 / 3.33 / 3.23 | 290 / 305 / 270 | 4,522 / 3,318 / 4,329 | 531 / 579 / 551 |

    sudo allmend measure --fault stop --every 12 --down 4 -- --rate 40000 --sequential -d 11s --warm-up 3s

### What a request waits for in a row

`farm --scale 0.05` at 1,500 a second on three machines, with `--count-waits`, on `809a3b8`. Older code cannot count. Each cell is the median and the p99.

| FUSE request | disk writes | disk reads | round trips |
|---|---|---|---|
| lookup | 0 / 0 | 0 / 0 | 0 / 3.5 |
| read | 0 / 0 | 1 / 1 | 0 / 0 |
| create | 2 / 2 | 0 / 0 | 1 / 3 |
| write | 0 / 0 | 0 / 0 | 0 / 3 |
| flush, a ninth of them for written files | 0 / 2 | 0 / 0 | 0 / 0 |
| rename | 2 / 5 | 0 / 1 | 1 / 6.5 |
| unlink | 0 / 3 | 0 / 0 | 1 / 4.5 |

## Against the aims

From here on, no run gave a wrong answer, an error or a hung call on Allmend, and fsck was clean after each. `search`, `logs` and `trees` are workloads that the driver no longer has.

Three runs each on a machine that ran nothing else, unless it says otherwise. Its host has other tenants, and now and then withheld a core or two, which doubles
or triples a p99. [Every run of `farm`](#every-run-of-farm-at-40000) is below. The first table was taken on the commits from `b364348` to `b440366`.
What came after them is mends, and [the last of them](#the-last-code-under-the-earlier-driver) was measured again.

| | aim | seen | |
|---|---|---|---|
| `farm` at 40,000: p99 | 2 ms | 3.4 to 4.4 ms at best | **missed** |
| ... of mutations | 5 ms | 4.1 to 4.7 ms in 8 runs of 17; up to 25 ms in the others | met **only on a calm host** |
| ... two nodes killed: longest wait for untouched files; for any | 250 ms; 1.5 s | 21 to 42 ms; 0.71 to 0.78 s (six runs) | met |
| ... two nodes stopped | 500 ms; 5 s | 257 to 272 ms; 3.3 to 4.2 s | met |
| ... killed, with the volume 95% full ¹ | 250 ms; 5 s | 18 to 27 ms; 0.72 to 0.74 s | met |
| ... killed, with 263 MB of journal each | 250 ms; 5 s | 30 to 53 ms; 0.86 to 0.96 s | met |
| ... two nodes leave and join | 100 ms | 45 to 50 ms | met |
| `farm`, highest rate with both p99s under 10 ms | 400,000, and 10 times the best peer | 50,000; 55,000 and 60,000 in one run of three each | **missed** |
| `hotdir` | 5 times the best peer | 15,400 to 16,800, or 1.1 to 1.2 times | **missed** |
| ... no slower with 64 nodes than with 8 | | 8 nodes make 6,200 to 7,400 | met |
| `private` | 10 times the best peer | 169,000 to 178,000, or 13 times | met |
| `stream` | 80% of the raw disk | 54, 60 and 52% ² | **missed** |
| Flat out for 10 minutes, CPUs saturated (one run) | nobody fenced, memory bounded | nobody; at most 98 MiB a node with a 64 MiB cache | met |

¹ A 20 TB volume, filled by preallocation. ² 6.8, 6.6 and 7.9 GB/s written plus read, where 32 writers and 32 readers side by side got 12.7, 11.1 and 15.1 from
the disk alone (`allmend disk bench`). An earlier "about met" compared figures from different machines.

## The last code under the earlier driver

`5286525`, alternating with earlier code. One small mend to the FUSE layer has come since, and is not measured. The host withheld 24, 8 and 2 core-seconds from the older code's runs, and 47, 2 and 4 from the newer's.

| | `9c4f4f9` | **`5286525`** |
|---|---|---|
| `farm` at 40,000: p99, ms | 8.1 / 5.2 / 4.0 | 8.7 / 4.7 / 4.9 |
| ... of mutations | 11.0 / 6.7 / 5.1 | 11.8 / 6.1 / 6.3 |
| Two killed: longest wait, s | 0.75 / 0.76 / 0.76 | 0.79 / 0.75 / 0.77 |
| ... for untouched files, ms | 36 / 54 / 28 | 38 / 33 / 26 |
| `farm` flat out, thousands a second | 69 / 82 / 85 | 74 / 84 / 88 |
| `private` | 149 / 156 / 166 | 150 / 157 / 180 |
| `hotdir` | 14.9 / 16.1 / 15.0 | 14.3 / 16.4 / 18.7 |

The two cannot be told apart. Both are slower than `9c4f4f9` was below, on another day's host, and **neither meets 5 ms for mutations here.**

Before that came three series, each alternating on one machine. The first had a host that withheld three or four cores. The second alternated with [the peers](#side-by-side).

| | first: `b440366` | `961d092` | second: `1f183c2` | third: `1f183c2` | `9c4f4f9` |
|---|---|---|---|---|---|
| `farm` at 40,000: p99, ms | 15.9 / 10.2 / 10.9 | 10.6 / 12.7 / 10.2 | 4.4 / 3.6 / 4.0 | 7.7 / 3.4 / 3.4 | 3.5 / 3.7 / 3.7 |
| ... of mutations | 21.2 / 13.3 / 14.2 | 13.8 / 16.0 / 13.2 | 5.6 / 4.2 / 5.0 | 10.4 / 4.1 / 4.0 | 4.0 / 4.6 / 4.7 |
| Two killed: longest wait, s | 0.78 / 0.80 / 0.79 | 0.76 / 0.80 / 0.78 | | 0.73 / 0.73 / 0.73 | 0.74 / 0.73 / 0.73 |
| ... for untouched files, ms | 51 / 41 / 103 | 45 / 68 / 51 | | 34 / 22 / 29 | 25 / 32 / 26 |
| `farm` flat out, thousands a second | 65 / 66 / 66 | 68 / 63 / 66 | 83 / 82 / 76 | 80 / 93 / 91 | 91 / 92 / 91 |
| `private` | 141 / 127 / 117 | 128 / 133 / 126 | 165 / 165 / 142 | 162 / 188 / 177 | 174 / 185 / 172 |
| `hotdir` | 15.0 / 15.3 / 14.6 | 14.5 / 15.0 / 13.7 | 16.8 / 16.0 / 14.2 | 17.4 / 18.9 / 17.7 | 16.1 / 16.7 / 15.8 |
| `search` | 249 / 230 / 212 | 236 / 207 / 217 | | | |
| `trees` | 54 / 50 / 49 | 48 / 44 / 45 | | | |

The mends left `farm` as it was, and two of them cost something. **`trees` lost a tenth,** since [freeing a directory](../decisions/permission-checks.md#what-it-cost-later) takes one more lock.
**`hotdir` lost a tenth** in `9c4f4f9`, where two more of a holder's own calls wait for its commit.

## Against the baseline

Two series of three runs, each alternating between its two commits. The [baseline](baseline.md) already had most of the first tuning, so the
first commit that mounted is given too, from a series before that. Compare within a series: the machines differ.

| | first mount, `767dff9` | baseline, `08ef9d0` | `216efbc` | second series: `fe274e2` | `b364348` |
|---|---|---|---|---|---|
| `farm` at 40,000: p99, ms | 8,780 / 3,830 / 38 | 38.4 / 5.4 / 6.1 | 5.5 / 4.6 / 4.4 | 71.7 / 4.7 / 4.2 | 3.8 / 3.5 / 3.6 |
| ... of mutations | 13,110 / 4,980 / 565 | 94.2 / 8.1 / 9.2 | 8.5 / 6.9 / 6.3 | 102 / 6.9 / 6.0 | 4.7 / 4.2 / 4.4 |
| `farm` flat out, thousands a second | 25 / 40 / 48 | 74 / 80 / 82 | 79 / 88 / 94 | 67 / 84 / 92 | 81 / 91 / 87 |
| `hotdir` | 0.9 / 1.0 / 1.2 | 6.4 / 8.8 / 8.9 | 7.5 / 9.2 / 9.1 | 6.8 / 8.2 / 8.8 | 16.2 / 16.8 / 15.4 |
| `private` | 109 / 115 / 163 | 160 / 194 / 185 | 163 / 183 / 194 | 150 / 180 / 178 | 169 / 178 / 170 |
| `search` | | | | 291 / 337 / 340 | 293 / 310 / 295 |
| `logs` | | | | 42 / 49 / 50 | 48 / 50 / 48 |
| `trees` | | | | 52 / 60 / 60 | 59 / 63 / 61 |
| `stream`, GiB/s written plus read | 6.1 / 6.8 / 6.9 | 7.2 / 7.7 / 7.9 | 7.2 / 8.3 / 8.4 | 7.4 / 8.3 / 8.8 | 8.5 / 8.2 / 8.6 |
| Two killed: longest wait, s (against `7b6e0e1`) | | | | 0.90 / 0.92 / 0.84 | 0.74 / 0.73 / 0.71 |

The runs are short, 2 to 16 s. In the second series the host was short of cores during the first run of `fe274e2`. Its gains are in `hotdir`, the p99s and the wait
after a death. **`farm` flat out gained nothing, and `search` lost a tenth,** for a reason that has not been looked for.

    allmend measure -- --rate 40000 --warm-up 10s -d 6s
    allmend measure -- --warm-up 5s -d 4s
    allmend measure -- --workload hotdir --warm-up 2s -d 3s          # or private, stream, search, logs, trees
    allmend measure --fault kill --every 8 --down 3 -- --rate 40000 --warm-up 8s -d 16s      # or stop, or leave
    allmend measure --size 20T --fill 95 --fault kill --every 8 --down 3 -- --rate 40000 --warm-up 8s -d 8s
    allmend measure --fault kill --fill-journals 98 -- --rate 40000 --warm-up 8s -d 30s      # prints the bytes replayed

### Every run of `farm` at 40,000

| | p99, ms | of mutations |
|---|---|---|
| `b364348` | 3.8 / 3.5 / 3.6 | 4.7 / 4.2 / 4.4 |
| `b364348` again, alternating with the next row | 7.0 / 4.4 / 3.7 / 3.6 | 9.3 / 5.7 / 4.5 / 4.3 |
| `ccda247` | 4.4 / 3.4 / 3.7 / 3.8 | 5.8 / 4.1 / 4.5 / 4.7 |
| `ccda247`, on another host | 6.3 / 9.9 / 4.1 | 9.6 / 12.4 / 5.2 |
| `b440366`, on a host that withheld about two cores | 18.4 / 12.9 / 7.4 | 25.3 / 16.6 / 9.6 |

On that last host `farm` made 56,000 to 61,000 flat out, `hotdir` 11,600 to 15,300, and `private` 132,000 to 153,000.

## Slower disks and networks

| `farm` at 40,000, on `7b6e0e1` | p99 | of mutations |
|---|--:|--:|
| The disk on ext4, with real syncs (`--dir /var/tmp`) | 17 / 14 / 14 ms | 28 / 23 / 23 ms |
| 1 ms added to every disk command and message (`--latency 1ms`) | 52 / 51 / 50 ms | 59 / 57 / 57 ms |

There, round trips are everything. This is what one operation costs over all nodes, by `scripts/costs`, with what follows it in the background:

| | FUSE calls | messages | disk reads | disk writes | disk KiB | the least possible |
|---|--:|--:|--:|--:|--:|---|
| Publish a 64 KiB frame in the node's own directory | 10 | 0 | 0 | 2.1 | 70 | 1 write, were the data's checksum in the commit |
| First `stat` on another node | 1 | 5.9 | 0 | 0 | 0 | 2 messages |
| `stat` again, within a lease | 0 | 0 | 0 | 0 | 0 | the same |
| `stat` again, later; or a failed lookup | 1 | 0 | 0 | 0 | 0 | the same |
| Open, read and close a frame, first time | 4 | 0 | 1 | 0 | 64 | the same |
| ... again | 3 | 0 | 0 | 0 | 0 | 2 calls |
| List 200 names | 2 | 0 | 0 | 0 | 0 | the same |
| Unlink a frame that another node wrote | 4 | 6.0 | 0 | 1.1 | 8 | 2 messages, and a share of a write |
| Publish where another node was last | 10 | 5.2 | 0 | 2.1 | 73 | 2 messages, 1 write |
| Publish in a hot directory, on each node in turn | 15 | 10 | 0 | 4.9 | 70 | 4 messages, 3 writes |
| Append a line, and read it on another node | 2 | 12 | 0 | 3 | 6 | 4 messages, 1 write |

## The bottlenecks

- **`farm`: wake-ups.** An operation takes 2.7 FUSE calls, 2.1 messages and half a disk command, and nearly each wakes a process, at about 100 µs of waiting and 35 µs of
  CPU on these virtual machines. The driver alone uses 65 µs an operation, of the 80 that 400,000 a second would leave. Half of the FUSE calls are lookups, since no name stays in the
  kernel longer than the 0.5 s lease; a longer one would lengthen every wait after a death. What was tried: [wake-ups](../decisions/wake-ups.md), [trails](../decisions/trails.md).
- **`hotdir`: the owner's one thread,** which answers five or six requests for each publish and spends nearly half its time in `send`.
  [Three designs, measured](../decisions/hot-directories.md); [fewer requests](../decisions/permission-checks.md).
- **`stream`: copies.** In a profile the stand-in disk takes 48% of the CPU, the nodes 45% and the driver 8%; measured alone, the disk has all the cores. Of the nodes' part, about 21% is FUSE's
  copying, 27% TCP, and 21% their own two copies with the page faults that those cause. Doing without the last would gain a tenth, and the aim needs nearly a half.

## The peers

### Side by side

On one quiet machine, alternating with Allmend (`1f183c2`): `allmend bench MOUNTS/* --workload W --warm-up 5s -d 5s`, three times.

| operations a second | `farm` | `private` | `hotdir` | wrong answers in `hotdir` |
|---|---|---|---|---|
| Allmend | 83,453 / 82,234 / 76,243 | 164,883 / 164,920 / 141,855 | 16,811 / 16,022 / 14,158 | none |
| MooseFS | 24,128 / 27,633 / 25,877 | 11,517 / 13,832 / 12,565 | 11,351 / 12,594 / 12,591 | 2 / 2 / 2 |
| CephFS | 3,980, and twice no report within 110 s | 2,399 / 3,421 / 3,171 | 701 / 689 / 246 | none |
| GlusterFS | 1,689 / 1,480 / 1,481 | 5,210 / 5,208 / 4,497 | 2,669 / 2,513 / 2,380 | 14 / 6 / 10 |

### Earlier, and longer

The best of three runs, flat out, on 64 mounts:

| | `farm`, operations/s | `hotdir` | `private` | `stream`, MiB/s written plus read |
|---|---|---|---|---|
| MooseFS | 35,548 | 14,076 | 13,118 | 3,792 |
| CephFS | 4,977 | 329 | 5,182 | 1,824 |
| GlusterFS | 1,354 | 4,115 | 6,211 | 4,507 |

The machine was also compiling and testing, which took from a few to 27 of its 32 cores. So MooseFS was run three more times, for 5 s each, on one that ran nothing else. It did
no better: `farm` 16,900 to 23,500, `hotdir` 10,800 to 13,400, `private` 11,400 to 12,500, and `stream` 2,500 to 3,900 MiB/s, with wrong answers in five of those twelve runs.

### Method

One machine with 32 cores and 125 GiB, Linux 7.3. One system at a time, freshly made, with one copy of the data, all storage
in `/dev/shm`, loopback networking, and one FUSE client process for each mount. The four workloads ran in the order above:

    allmend bench MOUNTS/* --workload farm --duration 15s --warm-up 3s --keep

Run 2 added `--threads 1`; the default is four threads a node, and one for `stream`.

- **MooseFS 3.0.117:** one master and one chunkserver, with no trash and at normal priority. Client caches are as shipped, so
  it may give stale answers, and does.
- **CephFS 16.2.15:** one monitor, manager, BlueStore OSD and MDS, with large caches and no authentication or
  scrubbing; `ceph-fuse` as shipped.
- **GlusterFS 10.3:** one brick, with more I/O threads than shipped, and every client cache off to make it coherent.

None of them, so configured, makes a file safe from a power cut before `close` returns. Allmend does.

### Every run

The load average was read just before each run, and includes the tail of the run before. "Other work" is the cores used by
anything but the peer and the driver. It was not recorded in run 1, when compilers were using up to 12.

| workload | system | run | rate | p99 | p99 of mutations | problems | load average | other work |
|---|---|---|---|---|---|---|---|---|
| `farm` | MooseFS | 1 | 35,548 | 27 ms | 35 ms |  | 24 | - |
|  |  | 2 | 27,384 | 10 ms | 16 ms |  | 28 | 12 |
|  |  | 3 | 28,455 | 37 ms | 52 ms | 4 wrong | 164 | 14 |
|  | CephFS | 1 | 4,977 | 1.0 s | 3.9 s | 91 over 30 s | 49 | - |
|  |  | 2 | 4,048 | 130 ms | 217 ms |  | 156 | 10 |
|  |  | 3 | 3,513 | 2.2 s | 7.3 s | 50 over 30 s | 121 | 26 |
|  | GlusterFS | 1 | 1,198 | 483 ms | 442 ms |  | 61 | - |
|  |  | 2 | 1,247 | 109 ms | 101 ms |  | 55 | 22 |
|  |  | 3 | 1,354 | 463 ms | 369 ms |  | 102 | 25 |
| `hotdir` | MooseFS | 1 | 14,076 | 110 ms | 108 ms | 4 wrong | 42 | - |
|  |  | 2 | 11,442 | 42 ms | 38 ms |  | 81 | 13 |
|  |  | 3 | 13,380 | 106 ms | 109 ms | 1 wrong | 149 | 15 |
|  | CephFS | 1 | 329 | 22.8 s | 18.1 s |  | 74 | - |
|  |  | 2 | 51 | 10.0 s | 5.0 s |  | 66 | 12 |
|  |  | 3 | 323 | 14.7 s | 10.1 s |  | 113 | 27 |
|  | GlusterFS | 1 | 4,115 | 1.3 s | 266 ms |  | 71 | - |
|  |  | 2 | 3,449 | 303 ms | 73 ms |  | 438 | 11 |
|  |  | 3 | 2,055 | 2.6 s | 516 ms |  | 218 | 27 |
| `private` | MooseFS | 1 | 12,513 | 75 ms | 86 ms |  | 52 | - |
|  |  | 2 | 13,118 | 20 ms | 22 ms |  | 191 | 8 |
|  |  | 3 | 8,708 | 125 ms | 145 ms |  | 120 | 25 |
|  | CephFS | 1 | 5,182 | 492 ms | 520 ms |  | 75 | - |
|  |  | 2 | 4,238 | 231 ms | 254 ms |  | 34 | 10 |
|  |  | 3 | 4,209 | 557 ms | 590 ms |  | 126 | 25 |
|  | GlusterFS | 1 | 6,211 | 108 ms | 111 ms |  | 113 | - |
|  |  | 2 | 3,551 | 54 ms | 55 ms |  | 282 | 17 |
|  |  | 3 | 3,343 | 225 ms | 231 ms |  | 486 | 25 |
| `stream` | MooseFS | 1 | 3,792 | 647 ms | 713 ms |  | 49 | - |
|  |  | 2 | 2,755 | 1.3 s | 1.3 s |  | 150 | 11 |
|  |  | 3 | 2,037 | 2.6 s | 2.7 s |  | 124 | 20 |
|  | CephFS | 1 | 1,742 | 688 ms | 287 ms |  | 71 | - |
|  |  | 2 | 1,097 | 2.4 s | 541 ms |  | 30 | 23 |
|  |  | 3 | 1,824 | 721 ms | 244 ms |  | 128 | 14 |
|  | GlusterFS | 1 | 4,507 | 37 ms | 38 ms |  | 77 | - |
|  |  | 2 | 1,333 | 99 ms | 102 ms |  | 208 | 21 |
|  |  | 3 | 1,825 | 91 ms | 96 ms |  | 650 | 23 |

## OCFS2 and GFS2

OCFS2 and GFS2 are shared-disk file systems like this one, in the kernel and with many years behind them. Both stop granting locks while a
journal is replayed: OCFS2 stalled work on untouched files for 70 s after a kill, and 20 s at its lowest timeouts (measured under emulation;
GFS2 was not measured). They have no FUSE round trips, so expect them to be faster on one node's own files. CephFS and MooseFS replicate their
data and need no SAN; Allmend trusts its one disk.
