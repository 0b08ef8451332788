# Speeds at `01d1594c`

Release builds on 32 cores of an AMD EPYC under Linux 6.18. The systems ran in turn, three times, in reverse order the second time. The driver of `01d1594c` ran all, by `--binary`, with `--rejoin`.
There were two virtual machines, so compare only within one. No run is left out. No run of Allmend had a wrong answer, a failed call or a hung call, and `fsck` was clean after each.
"Withheld" is the core-seconds that the host took during a run, with its set-up.

## The first machine: `farm`

64 nodes, flat out, from cold: `--warm-up 0s -d 8s`. `08ef9d0` has no `--rejoin`, so it ran without, by its own `scripts/measure`. MooseFS was made anew for each run, with its caches as shipped.

| | `08ef9d0` | 0.2.0, `13624fb9` | `5d4ea73c` | `01d1594c` | MooseFS |
|---|---|---|---|---|---|
| Operations a second | 52,499 / 75,259 / 77,344 | 40,200 / 56,190 / 54,166 | 26,026 / 38,682 / 33,811 | **33,937 / 38,161 / 35,548** | 25,356 / 27,562 / 27,195 |
| Thousands, in the last 2 s | 64 / 84 / 86 | 45 / 63 / 55 | 34 / 48 / 41 | 40 / 41 / 41 | 26 / 28 / 28 |
| p99, ms | 37 / 26 / 24 | 44 / 26 / 27 | 80 / 52 / 59 | 60 / 52 / 57 | 37 / 34 / 36 |
| Longest wait, ms | 127 / 99 / 222 | 868 / 67 / 92 | 249 / 186 / 208 | 194 / 180 / 171 | 80 / 106 / 99 |
| Withheld | 23 / 0 / 0 | 16 / 0 / 1 | 37 / 1 / 4 | 13 / 1 / 4 | 4 / 1 / 1 |
| Wrong answers | none | none | none | none | 46 / 52 / 49 |
| Requests an operation, median | 3.94 | 4.92 | 6.12 | 6.08 | |
| Messages | 3.99 | 3.68 | 3.57 | 3.22 | |
| Disk commands | 0.60 | 0.96 | 0.94 | 0.80 | |
| The nodes' cores | 21.5 | 24.9 | 21.1 | 21.1 | |

- **From cold, `farm` is a third slower than in 0.2.0, and its p99 is twice as long. That is not the machine.** The loss lies between `13624fb9` and `5d4ea73c`, and [was later traced](../bugs/the-watchdogs-weight-slowed-the-farm.md) to the watchdog's priority.
- The work since `5d4ea73c` saves a tenth of the messages and 15% of the disk commands. **The rate is level** in the two quiet rounds: -1% and +5%.
- [The 56,000 of `44f2f2c2`](speeds-at-44f2f2c2.md) followed 5 s of warm-up, on another machine. That method was not repeated, so whether a warm `farm` has slowed is not known.

### Two deaths

[The manual's commands](../../docs/performance.md#method), at 24,000 a second, which is 70% of what `5d4ea73c` made flat out. Time ran out before the last run.

| ms | Killed: `5d4ea73c` | `01d1594c` | Stopped: `5d4ea73c` | `01d1594c` |
|---|---|---|---|---|
| Longest wait | 414 / 449 / 486 | 451 / 456 / 445 | 457 / 470 / 484 | 390 / 430 |
| For what the dead had only cached | 405 / 371 / 383 | 395 / 435 / 445 | 457 / 470 / 484 | 390 / 430 |
| For untouched files | 62 / 48 / 48 | 49 / 44 / 30 | 189 / 207 / 165 | 138 / 196 |
| p99 | 11.0 / 9.2 / 8.6 | 7.4 / 8.0 / 7.2 | 8.1 / 8.6 / 8.1 | 6.7 / 7.9 |
| Withheld | 3 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 2 |

## The second machine: the other workloads

64 nodes, `--warm-up 1s -d 3s`. `start` and `cold` had no warm-up, `cold` had `--scale 0.2`, and `stream` 0.25. The host was busy, and time ran out in the last three.

| Thousands a second | `5d4ea73c` | `01d1594c` | Withheld | Median |
|---|---|---|---|--:|
| `private` | 67.0 / 65.8 / 82.9 | 77.4 / 65.4 / 82.1 | 8 / 25 / 0 and 6 / 23 / 1 | +15% |
| `hotdir` | 11.0 / 11.6 / 14.1 | 11.0 / 9.9 / 15.0 | 10 / 9 / 1 and 11 / 15 / 0 | -5% |
| `parents` | 26.7 / 35.2 / 32.9 | 25.3 / 27.0 / 34.1 | 22 / 6 / 6 and 25 / 20 / 6 | **-18%** |
| `mixed` | 17.5 / 18.1 / 19.6 | 10.0 / 20.1 / 21.7 | 13 / 11 / 6 and 42 / 5 / 1 | +11% |
| `mdtest` | 14.1 / 21.5 / 25.7 | 16.1 / 22.0 / 22.7 | 71 / 9 / 1 and 61 / 7 / 7 | +3% |
| `renames`, all operations | 4.4 / 4.3 / 4.5 | 6.3 / 6.3 / 6.2 | 4 / 1 / 1 and 2 / 1 / 2 | +42% |
| `start`, seconds | 3.01 / 1.96 / 2.27 | 2.69 / 2.04 / 2.48 | 14 / 1 / 9 and 25 / 2 / 12 | 9% longer |
| ... the second job | 1.33 / 0.96 / 1.16 | 1.39 / 1.03 / 1.26 | | 9% longer |
| `tiles`, reads | 96 | 133 | 6 and 9 | |
| `stream`, MiB/s written and read | 1,721 and 1,619 | 2,156 and 2,026 | 8 and 8 | |
| `cold`, seconds for all its tasks | 7.1 | 7.1 / 6.7 | 1 and 1 / 0 | |

The rates follow the host. Only the gain of `renames` is clear of that. Where the host took alike from both, `parents` differs by -5% and +4%.

| `scripts/time-programs` on two nodes, s; nothing withheld | `5d4ea73c` | `01d1594c` | Median |
|---|---|---|--:|
| `tar -x` | 3.80 / 4.02 / 3.87 | 4.31 / 4.52 / 3.89 | **+11%** |
| `tar -d` | 0.78 / 0.83 / 0.65 | 0.78 / 0.90 / 0.77 | 0% |
| Writing an EXR | 3.28 / 3.19 / 3.13 | 3.36 / 3.22 / 2.97 | +1% |
| Reading it | 0.92 / 0.85 / 0.77 | 1.01 / 0.88 / 0.94 | **+11%** |
| Writing 1 GiB | 2.27 / 2.14 / 1.97 | 2.31 / 2.31 / 2.30 | +8% |
| `cmp` of that | 2.38 / 2.32 / 2.20 | 2.51 / 2.16 / 2.29 | -1% |
| 20,000 lines | 5.83 / 6.47 / 5.52 | 6.26 / 6.17 / 5.62 | +6% |

`tar -x` and reading the EXR were slower in each round, though their ranges overlap. Neither was traced. On eight busy cores under Linux 7.3, `tar -x` then made the same requests and commits on both, and took 2.01 / 2.24 / 2.07 s against 2.24 / 1.98 / 1.95.

## The aims

| Aim | |
|---|---|
| `farm` at three times MooseFS | **Missed:** 1.3 times. 0.2.0 makes 2.0. |
| Two deaths: 0.5 s for any file | Met at 24,000 a second, as by `5d4ea73c`. 40,000 is more than this machine makes from cold. |
| ... 0.05 s for untouched files | Met at that rate for kills, narrowly. **Missed** for stops: 0.14 and 0.20 s. |
| No other workload a tenth slower | **Missed** by the medians of `tar -x`, of reading an EXR, and of `parents`. `node`, `many`, `wide` and the conditions of `farm` were not run. |
| A p99 of 50 ms at 40,000 a second, with a tenth of the cores withheld | Not run. From cold, that rate is out of reach with all of them. |
| Separate machines: twice the limit, and no wait over 1 s | Not run here. |

## What stands in the way

Three times MooseFS is 82,000 a second, which not even `08ef9d0` makes from cold, and its writes do not wait for the disk.
An operation costs the nodes about 590 us of processor time, against 460 in 0.2.0 and 290 in `08ef9d0`. It takes 6.1 requests from the kernel, against 4.9 and 3.9.
Fewer messages and disk reads did not raise the rate. The nodes also use four cores fewer than in 0.2.0, so they probably wait more. That has since been confirmed.
