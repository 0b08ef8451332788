# Speeds at `44f2f2c2`

Release builds on 32 cores of an AMD EPYC under Linux 6.18, three runs of each, in turn. [The manual](../../docs/performance.md#method) has the commands.
Each series had a new virtual machine, so compare only within one. No run is left out. No run of Allmend had a wrong answer, a failed call or a hung call, and `fsck` was clean after each.
"Withheld" is the core-seconds that the host took during a run.

## Beside `e0fb3075` and MooseFS

The driver of `44f2f2c2` ran all three, by `--binary`. Both builds had `--rejoin`. `farm` ran flat out on 64 nodes for 8 s, after 5 s of warm-up. MooseFS was made anew for each run.

| | `e0fb3075` | `44f2f2c2` | MooseFS | A local disk |
|---|---|---|---|---|
| `farm`, operations a second | 56,135 / 55,035 / 56,127 | 56,124 / 42,637 / 60,226 | 32,067 / 19,778 / 26,487 | |
| p99, ms | 31.0 / 24.8 / 25.1 | 30.2 / 37.4 / 22.8 | 32.8 / 50.7 / 39.9 | |
| Withheld | 0 / 6 / 7 | 2 / 72 / 1 | 1 / 51 / 2 | |
| Wrong answers | none | none | 103 / 52 / 72 | |
| Requests an operation | 4.89 / 4.90 / 4.89 | **5.77 / 5.77 / 5.73** | | |
| Messages | 2.91 / 2.84 / 2.84 | 2.31 / 2.44 / 2.27 | | |
| Disk reads, beside 0.38 writes | 0.61 / 0.61 / 0.61 | 0.52 / 0.57 / 0.52 | | |
| `tar -x`, s | 6.39 / 6.47 / 6.72 | 3.95 / 4.62 / 4.52 | 3.48 / 3.66 / 3.90 | 0.10 / 0.11 / 0.12 |
| `tar -d` | 0.79 / 0.74 / 0.84 | 0.79 / 0.88 / 0.83 | 1.39 / 1.40 / 1.67 | 0.05 / 0.05 / 0.04 |
| Writing an EXR | 3.22 / 3.72 / 3.96 | 3.25 / 3.83 / 3.40 | 2.13 / 2.07 / 2.03 | 0.79 / 0.79 / 0.91 |
| Reading it | 0.89 / 0.82 / 0.84 | 0.84 / 1.16 / 0.94 | 0.71 / 0.77 / 0.73 | 0.53 / 0.52 / 0.51 |
| Writing 1 GiB | 2.27 / 2.98 / 2.49 | 2.34 / 2.79 / 2.40 | 1.67 / 1.78 / 1.70 | 0.71 / 0.66 / 0.72 |
| `cmp` of that | 1.38 / 1.55 / 1.61 | **2.41 / 3.06 / 2.52** | 2.10 / 2.10 / 1.95 | 0.49 / 0.48 / 0.51 |
| 20,000 lines | 12.37 / 12.96 / 14.13 | 5.35 / 7.34 / 5.92 | 3.59 / 3.76 / 3.18 | 0.10 / 0.10 / 0.11 |

The host withheld at most 2 core-seconds from a run of the programs.

- **`farm` is level with `e0fb3075`,** and at 2.1 times MooseFS misses its aim of three.
- A log's lines are 2.2 times as fast, and `tar -x` 1.4 times.
- **A cold stream is still read 1.6 times slower** than by `e0fb3075`, as [at `09c5fb17`](speeds-at-09c5fb17.md).

## Beside the first version

`08ef9d0` has no `--rejoin`, so it ran without, by its own `scripts/measure` with `--driver` naming the new build. It promises less: its writes do not wait for the disk.
The host withheld at most 2 core-seconds from any run of this series. The first round was the slowest.

| `farm` flat out | `08ef9d0` | `44f2f2c2` with `--rejoin` |
|---|---|---|
| Operations a second | 78,241 / 92,142 / 96,014 | **54,926 / 70,241 / 70,274** |
| p99, ms | 25.1 / 20.7 / 19.7 | 31.2 / 17.4 / 17.2 |
| p99 of mutations | 44.5 / 38.4 / 36.4 | 37.9 / 20.7 / 20.5 |
| Longest wait | 146 / 102 / 116 | 111 / 51 / 43 |

**The first version's rate is 1.3 to 1.4 times today's.** The rest is of `44f2f2c2` alone, at 40,000 a second.

| ms | p99 | Of mutations | Longest wait | For what the dead had only cached | For untouched files |
|---|---|---|---|---|---|
| No fault, 8 s | 19.5 / 14.6 / 14.7 | 26.1 / 19.2 / 19.7 | 170 / 120 / 82 | | |
| Two stopped, `--size 2T --fill 95` | 43.0 / 16.3 / 16.9 | 62.5 / 23.8 / 25.1 | 580 / 446 / 490 | 496 / 358 / 336 | 247 / 126 / 91 |
| Two killed, the same | 18.7 / 15.2 / 15.9 | 29.7 / 21.8 / 23.0 | 564 / 413 / 465 | 482 / 409 / 465 | 99 / 72 / 51 |
| 170 s of faults, from cold | 110.6 / 74.8 / 55.3 | 155.6 / 117.8 / 96.3 | 2,020 / 1,730 / 1,490 | 545 / 449 / 512 | 2,020 / 1,730 / 1,490 |

    allmend measure --rejoin --fault kill,stop,leave --every 13 --down 5 -- --rate 40000 --warm-up 0s -d 170s

That is the last row. Its runs held 39,679 / 39,685 / 39,685 operations a second, and each replayed 18 journals, in at most 33 ms each. The nodes took 17 cores, and at most 634 MiB each.
Its longest waits were not traced. A guess is the backlog of the cold start, which the first fault follows by 6.5 s.

**The aims of 0.5 s, and of 50 ms for untouched files, are missed:** the first in two of the six short runs and all the long ones, and the second in every run.
`hotdir`, `mixed`, `parents` and `private` were not run.

## `88b82143` against `05455b59`

All changes between them together. The host withheld 1 to 5 core-seconds a run. What each gains alone is in the entries on [deaths](../decisions/what-a-death-costs.md), [cold reads](../decisions/cold-reads.md), [cold caches](../decisions/cold-caches.md) and [writes](../decisions/round-trips-of-a-write.md).

| | `88b82143` | `05455b59` |
|---|---|---|
| `farm` flat out, operations a second | 45,528 / 58,700 / 58,670 | 66,858 / 66,354 / 66,568 |
| p99, ms | 36.9 / 21.8 / 22.3 | 17.9 / 18.4 / 18.7 |
| Requests, messages and disk reads an operation | 5.78, 2.83, 0.59 | 5.72, 2.21, 0.51 |
| Two stopped at 40,000 a second: longest wait, s | 1.36 / 0.91 / 0.92 | 0.49 / 0.57 / 0.63 |
| ... for untouched files | 1.00 / 0.68 / 0.72 | 0.20 / 0.23 / 0.55 |
| Two killed | 0.75 / 0.81 / 0.81 | 0.48 / 0.43 / 0.54 |
| ... for untouched files | 0.52 / 0.55 / 0.52 | 0.086 / 0.091 / 0.138 |
| 5,000 writes of 4 KiB by `dd`, on two nodes, MB/s | 8.0 / 8.2 / 8.1 | 15.6 / 15.7 / 15.4 |
| 5,000 lines by `echo`, s | 2.70 / 2.92 / 2.96 | 1.26 / 1.13 / 1.16 |

Small writes miss their aim of 120 MiB/s. On a host that withheld 13 to 39 core-seconds, [the same stops had ended at 9 to 18 s](../decisions/what-a-death-costs.md#what-it-gives).
