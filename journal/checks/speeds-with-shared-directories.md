# Speeds with faster shared directories

Every run of `25ca301f`, beside `4eb8f01` and MooseFS, made as in [the series before](speeds-with-caches.md). [performance.md](../../docs/performance.md#method) has the commands. The build was `cargo build --release`.
**No run of Allmend had a wrong answer, a failed call or a hung call, and `fsck` was clean after each.** No run failed or is left out.

There were two series, A and B, each on a new virtual machine. The host withheld under 1.5% of the cores in any two seconds, by `steal` in `/proc/stat`. The exceptions are marked \*: there it took up to 2% of a run, and 7% of two seconds.

## Flat out

| Load, and series | System | Operations a second | p99, ms | of mutations | Longest, ms | Requests | Messages |
|---|---|---|---|---|---|--:|--:|
| `farm`, A | Now | 77,640 / 73,470 / 72,367 | 17 / 18 / 18 | 21 / 22 / 22 | 53 / 52 / 47 | 4.8 | 2.8 |
| | `4eb8f01` | 42,377 / 39,001 / 41,230 | 20 / 21 / 20 | 24 / 24 / 24 | 75 / 53 / 61 | 15.7 | 4.7 |
| | MooseFS | 28,879 / 29,595 / 31,180 | 33 / 34 / 32 | 27 / 27 / 26 | 96 / 65 / 63 | | |
| | With a trash | 71,703 / 71,290 / 71,871 | 18 / 18 / 18 | 23 / 22 / 22 | 59 / 55 / 55 | 4.8 | 2.8 |
| `farm`, B | Now | 64,701\* | 21 | 26 | 65 | 4.8 | 2.9 |
| | `--rejoin` | 63,412\* | 20 | 24 | 62 | 5.1 | 2.9 |
| `hotdir`, A | Now | 16,106 / 16,113 / 16,251 | 37 / 38 / 37 | 34 / 33 / 33 | 95 / 103 / 102 | 7.1 | 4.2 |
| | `4eb8f01` | 7,024 / 6,703 / 6,788 | 71 / 71 / 73 | 71 / 71 / 73 | 117 / 117 / 110 | 10.0 | 9.2 |
| | MooseFS | 16,834 / 16,684 / 16,969 | 76 / 79 / 79 | 76 / 80 / 80 | 153 / 130 / 131 | | |
| `mdtest`, B | Now | 26,079 / 27,169 | 7.1 / 6.7 | 7.2 / 6.8 | 27 / 28 | 4.8 | 1.8 |
| | `4eb8f01` | 12,170 / 12,337 | 11 / 10 | 11 / 11 | 28 / 20 | 7.2 | 7.3 |
| | MooseFS | 40,690 / 37,950 | 4.5 / 5.2 | 4.6 / 5.4 | 8 / 9 | | |
| `mixed`, B | Now | 32,109 / 31,230 | 30 / 30 | 31 / 32 | 80 / 90 | 6.6 | 5.2 |
| | `4eb8f01` | 10,374 / 9,521 | 160 / 180 | 170 / 188 | 381 / 368 | 9.8 | 8.8 |
| | MooseFS | 21,596 / 21,660 | 74 / 77 | 80 / 82 | 131 / 150 | | |
| `parents`, B | Now | 60,897 / 63,232 | 13 / 12 | 11 / 11 | 37 / 38 | 7.0 | 2.1 |
| | `4eb8f01` | 41,899 / 44,798 | 17 / 16 | 17 / 15 | 47 / 46 | 12.3 | 4.3 |
| | MooseFS | 22,928 / 24,321 | 86 / 82 | 92 / 88 | 171 / 136 | | |
| `renames`, A, B, B | Now | 6,827 / 6,361 / 6,794 | 48 / 53 / 47 | 45 / 49 / 45 | 72 / 95 / 74 | 8.3 | 9.1 |
| | `4eb8f01`, B | 3,968 / 4,182 | 60 / 57 | 63 / 59 | 91 / 88 | 11.7 | 17.8 |
| | MooseFS, B | 15,226 / 14,906 | 10 / 9.1 | 11 / 9.5 | 22 / 17 | | |
| `private`, B | Now | 127,366 / 130,780 / 126,032 | 4.9 / 4.5 / 5.1 | 5.0 / 4.7 / 5.3 | 49 / 45 / 54 | 5.4 | 0 |
| | `4eb8f01` | 99,564 / 103,540 / 96,755 | 6.3 / 5.6 / 6.1 | 6.5 / 5.8 / 6.3 | 35 / 41 / 50 | 7.4 | 0 |
| | MooseFS | 18,190 | 83 | 86 | 135 | | |

A quarter of the operations of `renames` are renames. MooseFS gave 62 / 58 / 68 wrong answers in `farm`, and one in its first run of `hotdir`.

- **`farm` and `private` have gained nothing.** By medians they make 1.78 and 1.28 times `4eb8f01`, where `04489c01` made 1.75 and 1.30. Their rates are lower than then, but so are those of both controls.
- **An operation of `farm` takes 2.8 messages, and took 2.6.** Which change added them was not traced. At 40,000 a second it takes 2.5, as before.
- The two runs of `farm` in B are over a tenth slower than A's. They came last, when the host had become busier, and had no control. So they do not say what `--rejoin` costs.
- A trash that keeps every file, 19,200 in a run, costs 2% by medians. That is less than the runs without one differ.
- Shared directories make 1.4 to 3.2 times `4eb8f01`. **But the aim was twice MooseFS, and only `parents` (2.6) and `start` (5) meet it.** `mixed` makes 1.5 times, `hotdir` 0.96, `mdtest` 0.7 and `renames` 0.44.
  In the last three the nodes use only 8 to 15 of the 32 cores.

## `farm` at 40,000 a second

| | Series | p99, ms | of mutations | Longest, ms | for untouched files |
|---|---|---|---|---|---|
| No fault | A, B, B | 12.0\* / 10.0 / 13.6\* | 15.6 / 13.1 / 18.7 | 138 / 106 / 143 | |
| Two killed | B | 10.6 / 11.8 / 14.7\* | 17 / 18 / 26 | 688 / 709 / 705 | 50 / 43 / 92 |
| Two killed, `--rejoin` | A, B, B | 16.6 / 15.7 / 15.4 | 26 / 27 / 23 | 493 / 540 / 461 | 83 / 124 / 70 |
| Two stopped | B | 17.4 | 1,409 | 3,189 | 83 |
| Two stopped, `--rejoin` | A, B, B | 13.8 / 14.8 / 15.9 | 20 / 23 / 25 | 481 / 475 / 506 | 75 / 205 / 57 |

- With `--rejoin`, **the aim of 500 ms is missed in two runs of six, and that of 50 ms for untouched files in all.** The waits of 1 to 2 s after a kill are gone, but they had been seen on a busier host.
- Each of the four runs with a fault and without `--rejoin` had five answers [excused](../../tools/bench/README.md#what-is-checked), as changes that died with their node before they were durable. With it there were none.
- [The wait of 0.4 to 0.5 s](../bugs/a-made-name-was-waited-out-as-absent.md) came in none of the 11 runs of `farm` without a fault. It had come in 3 of 14.

## Tasks

| `start`: the slowest job, ms | Series | First | Second | Requests | Messages |
|---|---|---|---|--:|--:|
| Now | A, B, B | 1,322 / 1,206 / 1,243 | 800 / 793 / 783 | 3.7 | 0.1 |
| `4eb8f01` | B | 3,985 / 4,084 | 2,775 / 2,928 | 11.8 | 1.0 |
| MooseFS | B | 5,846 / 6,402 | 4,316 / 4,442 | | |

| `cold --scale 0.2`, B, ms | Now | `4eb8f01` | MooseFS |
|---|---|--:|---|
| Imports, all nodes | 219 / 225 | 481 | 1,214 / 1,113 |
| `du` | 1,353 / 1,154 | 5,785 | 2,227 / 2,205 |
| again | 447 / 499 | 4,398 | 2,137 / 2,193 |
| `ls -l` | 408 / 374 | 2,966 | 2,069 / 2,113 |
| again | 266 / 252 | 3,146 | 1,382 / 1,457 |
| Imports | 68 / 67 | 374 | 223 / 230 |
| again | 25 / 28 | 360 | 152 / 151 |
| `rsync -a` | 774 / 783 | 2,619 | 1,881 / 1,862 |
| Untar | 1,025 / 1,060 | 3,182 | 2,668 / 2,708 |
| `rm -r` | 390 / 382 | 956 | 430 / 464 |

**The aim of twice MooseFS is missed in the first `du` (1.8) and `rm -r` (1.2).**

## Not run

`--warm`, a quota, `scripts/build-tuned`, `--oldest-kernel`, `--latency`, partitions, power cuts, `tiles` and streams.
