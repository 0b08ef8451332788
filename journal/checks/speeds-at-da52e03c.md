# Speeds at `da52e03c`

Every run, beside `4eb8f01`, [the baseline](baseline.md) `08ef9d0` and MooseFS, made as in [an earlier series](speeds-with-caches.md). [performance.md](../../docs/performance.md#method) has the commands.
"Now" is `cargo build --release`, and "tuned" is `scripts/build-tuned`. The driver was always that of the former. The few fixes that came after this commit are not measured.

**No run of this commit had a wrong answer, a failed call or a hung call.** With up to 64 nodes, `fsck` was clean after each. **Two of the four runs with 1,024 nodes [failed](../decisions/crowds.md#the-third-set).**

There were three series, A, B and C, each on a new virtual machine, so compare only within one. Each went through its loads and systems in turn, three times. Only the later runs of `cold` on old code, those of `tiles` on the baseline, and those of `4eb8f01` at 1 ms were out of turn, at the end of B.
By `steal` in `/proc/stat`, the host withheld under 1.5% of the cores from each run, but for these, from which it took 2 to 4%: the third runs of `parents`; the third of `mdtest`, now and tuned;
the second of `mdtest` and `start` at 1 ms; the tuned build's faults; and the first run of C.

## Flat out

| Load, and series | System | Operations a second | p99, ms | of mutations | Longest, ms | Requests | Messages |
|---|---|---|---|---|---|--:|--:|
| `farm`, A | Now | 73,794 / 74,967 / 73,698 | 17 / 17 / 18 | 20 / 20 / 22 | 42 / 49 / 43 | 4.8 | 2.8 |
| | Tuned | 86,060 / 89,689 / 89,170 | 14 / 14 / 14 | 17 / 17 / 18 | 34 / 36 / 39 | 4.7 | 2.7 |
| | `4eb8f01` | 39,550 / 43,114 / 42,455 | 20 / 20 / 20 | 24 / 23 / 23 | 50 / 64 / 60 | 15.8 | 4.7 |
| | `08ef9d0` | 90,069 / 94,750 / 91,832 | 20 / 20 / 20 | 35 / 37 / 36 | 92 / 91 / 98 | 3.8 | 3.6 |
| | MooseFS | 31,882 / 32,244 / 33,309 | 33 / 33 / 31 | 27 / 26 / 25 | 105 / 98 / 103 | | |
| `private`, A | Now | 138,520 / 126,632 / 135,756 | 4.5 / 5.0 / 4.7 | 4.7 / 5.3 / 5.0 | 159 / 51 / 39 | 5.4 | 0 |
| | Tuned | 167,354 / 157,133 / 159,440 | 3.9 / 4.2 / 4.2 | 4.1 / 4.3 / 4.4 | 25 / 36 / 42 | 5.4 | 0 |
| | `4eb8f01` | 102,764 / 106,186 / 106,227 | 6.0 / 5.8 / 6.0 | 6.2 / 6.0 / 6.3 | 23 / 38 / 39 | 7.4 | 0 |
| | `08ef9d0` | 283,131 / 286,045 / 293,430 | 3.4 / 3.0 / 3.3 | 3.5 / 3.2 / 3.4 | 32 / 34 / 31 | 3.2 | 0 |
| | MooseFS | 19,120 / 19,828 / 19,480 | 80 / 75 / 76 | 84 / 77 / 79 | 158 / 124 / 124 | | |
| `hotdir`, A | Now | 15,808 / 16,578 / 16,162 | 38 / 37 / 37 | 34 / 33 / 33 | 83 / 86 / 113 | 7.1 | 4.2 |
| | Tuned | 18,883 / 19,913 / 19,047 | 33 / 32 / 32 | 29 / 27 / 28 | 82 / 86 / 95 | 7.1 | 4.2 |
| | `4eb8f01` | 6,752 / 8,104 / 7,776 | 71 / 64 / 68 | 72 / 64 / 68 | 112 / 97 / 106 | 10.0 | 9.2 |
| | `08ef9d0` | 6,954 / 7,480 / 7,643 | 70 / 64 / 64 | 70 / 64 / 64 | 89 / 80 / 92 | 7.1 | 16.1 |
| | MooseFS | 16,323 / 17,510 / 17,262 | 78 / 74 / 74 | 79 / 75 / 75 | 141 / 143 / 127 | | |
| `mixed`, A | Now | 28,726 / 33,628 / 31,625 | 34 / 28 / 31 | 35 / 29 / 32 | 77 / 72 / 70 | 6.5 | 5.2 |
| | Tuned | 34,967 / 36,969 / 38,628 | 28 / 26 / 25 | 29 / 27 / 26 | 82 / 63 / 81 | 6.6 | 5.2 |
| | `4eb8f01` | 10,789 / 10,561 / 10,874 | 154 / 160 / 156 | 162 / 168 / 162 | 341 / 344 / 364 | 9.8 | 8.7 |
| | `08ef9d0` | 6,638 / 6,921 / 6,925 | 713 / 754 / 745 | 762 / 770 / 803 | 1,045 / 1,072 / 1,806 | 6.0 | 23.8 |
| | MooseFS | 21,794 / 22,819 / 23,283 | 74 / 73 / 70 | 78 / 78 / 74 | 131 / 132 / 136 | | |
| `parents`, B | Now | 62,124 / 59,166 / 52,706 | 12 / 13 / 17 | 10 / 11 / 14 | 39 / 34 / 87 | 7.0 | 2.1 |
| | Tuned | 71,456 / 69,943 / 59,630 | 11 / 11 / 17 | 9.2 / 9.5 / 13 | 37 / 38 / 105 | 7.1 | 2.1 |
| | `4eb8f01` | 41,043 / 42,563 / 35,286 | 17 / 17 / 22 | 17 / 16 / 22 | 42 / 46 / 66 | 12.2 | 4.3 |
| | `08ef9d0` | 19,634 / 20,364 / 18,654 | 43 / 40 / 46 | 44 / 41 / 47 | 816 / 710 / 330 | 5.3 | 16.4 |
| | MooseFS | 22,466 / 23,838 / 21,177 | 84 / 83 / 84 | 90 / 88 / 89 | 169 / 141 / 148 | | |
| `mdtest`, B | Now | 25,600 / 24,552 / 21,953 | 8.1 / 7.7 / 9.1 | 8.3 / 7.9 / 9.3 | 26 / 27 / 32 | 4.7 | 1.8 |
| | Tuned | 27,444 / 30,418 / 24,342 | 6.8 / 6.0 / 7.9 | 7.0 / 6.1 / 8.1 | 32 / 23 / 25 | 4.7 | 1.8 |
| | `4eb8f01` | 10,952 / 12,625 / 10,067 | 12 / 10 / 14 | 12 / 10 / 14 | 25 / 25 / 26 | 7.2 | 7.3 |
| | `08ef9d0` | 9,193 / 9,774 / 8,110 | 14 / 14 / 16 | 15 / 15 / 16 | 21 / 29 / 20 | 4.8 | 10.8 |
| | MooseFS | 38,411 / 37,742 / 32,824 | 4.8 / 4.9 / 5.8 | 4.9 / 5.0 / 6.1 | 7.2 / 8.3 / 9.8 | | |
| `renames`, B | Now | 6,068 / 6,097 / 5,163 | 49 / 52 / 60 | 43 / 46 / 55 | 90 / 77 / 102 | 8.3 | 9.3 |
| | Tuned | 6,586 / 7,514 / 5,673 | 47 / 42 / 52 | 44 / 40 / 49 | 80 / 81 / 98 | 8.3 | 9.0 |
| | `4eb8f01` | 3,730 / 4,025 / 3,370 | 67 / 61 / 68 | 70 / 64 / 71 | 104 / 100 / 115 | 11.7 | 17.9 |
| | `08ef9d0` | 1,243 / 1,347 / 1,176 | 238 / 213 / 250 | 252 / 229 / 260 | 401 / 354 / 433 | 8.3 | 39.7 |
| | MooseFS | 14,056 / 14,739 / 13,422 | 10 / 10 / 12 | 11 / 11 / 13 | 28 / 20 / 46 | | |

MooseFS gave 59 / 60 / 62 wrong answers in `farm`. On the baseline 20 / 20 / 29 calls of `renames` failed; those that were looked at said `EACCES`.

| By medians, times as fast as | `4eb8f01` | `08ef9d0` | MooseFS | Tuning adds |
|---|--:|--:|--:|--:|
| `farm` | 1.74 | 0.80 | 2.29 | 21% |
| `private` | 1.28 | 0.47 | 6.97 | 17% |
| `hotdir` | 2.08 | 2.16 | 0.94 | 18% |
| `mixed` | 2.93 | 4.57 | 1.39 | 17% |
| `parents` | 1.44 | 3.01 | 2.63 | 18% |
| `mdtest` | 2.24 | 2.67 | 0.65 | 12% |
| `renames` | 1.63 | 4.88 | 0.43 | 9% |
| `start` | 3.05 | 1.77 | 5.27 | 12% |
| `tiles` | 1.45 | 1.04 | 19.9 | |

- **`farm` and `private` are slower than on the baseline.** It makes fewer requests, and its nodes spend 245 µs on an operation of `farm` and 70 on one of `private`, against 340 and 170.
  [The fixes of wrong answers](speeds-up-to-4eb8f01.md#what-the-fixes-cost) had taken over half of both rates, and the caches have not won all of that back.
- The aims were three times MooseFS and `4eb8f01` for `farm`, three times `4eb8f01` for `private`, and twice MooseFS for the shared directories. **Only `parents` and `start` meet theirs.**
- Tuning gains on loads that it was not trained on too: `mixed`, `parents`, `mdtest`, `renames` and `start`.
- Neither `farm` nor `private` has gained since [`25ca301f`](speeds-with-shared-directories.md), and an operation of `farm` still takes 2.8 messages, where `04489c01` took 2.6.

## What features cost

| Load, and series | System | Operations a second | p99, ms | of mutations | Longest, ms | Requests | Messages |
|---|---|---|---|---|---|--:|--:|
| `farm`, B | Now | 74,708 / 68,920 / 73,052 | 18 / 19 / 18 | 22 / 22 / 22 | 44 / 52 / 59 | 4.8 | 2.8 |
| | Under a quota | 75,748 / 72,486 / 72,859 | 17 / 18 / 18 | 21 / 22 / 22 | 42 / 44 / 54 | 4.8 | 2.8 |
| | With a trash | 70,709 / 73,110 / 77,619 | 18 / 18 / 17 | 22 / 22 / 21 | 44 / 49 / 45 | 4.8 | 2.8 |
| | No checksums | 74,531 / 86,201 / 76,910 | 17 / 15 / 17 | 21 / 19 / 20 | 44 / 50 / 48 | 4.8 | 2.8 |
| | `--oldest-kernel` | 78,278 / 87,982 / 77,980 | 17 / 15 / 16 | 21 / 19 / 20 | 47 / 41 / 42 | 4.8 | 2.8 |
| `farm`, C | Now | 67,932 / 68,091 / 72,719 | 19 / 20 / 18 | 23 / 25 / 22 | 58 / 81 / 57 | 4.8 | 2.8 |
| | `--rejoin` | 62,713 / 66,919 / 66,850 | 20 / 20 / 19 | 25 / 25 / 24 | 66 / 53 / 52 | 5.1 | 2.9 |

The trash kept every file, about 20,000 in a run. For no checksums, `4eb8f01` made the volume, and every other feature was then enabled.

- A quota and a trash cost nothing by medians. But runs of one kind differ by up to 16%, so 3% could hide there.
- **Checksums cost 5% by medians,** which is the limit of their aim. Run by run it is 0, 20 and 5%. The run after that of 20% was as fast, with checksums, so the host probably caused it.
- `--rejoin` cost 8, 2 and 8%.
- `--oldest-kernel` was faster in all three runs. Why was not looked for.

## With `--latency 1ms`

| Load, and series | System | Operations a second | p99, ms | of mutations | Longest, ms | Requests | Messages |
|---|---|---|---|---|---|--:|--:|
| `hotdir`, B | Now | 7,190 / 7,030 / 5,582 | 82 / 84 / 168 | 80 / 83 / 168 | 119 / 120 / 226 | 7.1 | 4.3 |
| | `4eb8f01` | 2,175 | 422 | 422 | 464 | 9.9 | 9.3 |
| `mixed`, B | Now | 14,534 / 14,173 / 12,993 | 60 / 61 / 70 | 62 / 61 / 71 | 110 / 127 / 132 | 6.5 | 5.7 |
| | `4eb8f01` | 7,706 | 137 | 145 | 332 | 9.8 | 8.7 |
| `parents`, B | Now | 27,995 / 28,938 / 28,927 | 32 / 32 / 33 | 30 / 30 / 32 | 93 / 82 / 78 | 6.9 | 2.6 |
| | `4eb8f01` | 18,502 | 37 | 38 | 73 | 12.3 | 4.5 |
| `mdtest`, B | Now | 12,112 / 9,924 / 12,132 | 17 / 20 / 16 | 17 / 21 / 17 | 37 / 58 / 109 | 4.7 | 2.0 |
| | `4eb8f01` | 5,020 | 40 | 41 | 90 | 7.0 | 7.2 |
| `renames`, B | Now | 954 / 1,030 / 976 | 377 / 397 / 451 | 348 / 430 / 471 | 520 / 503 / 562 | 9.5 | 25.6 |
| | `4eb8f01` | 771 | 471 | 508 | 579 | 12.0 | 17.9 |

The slowest job of `start` took 1,693 / 1,888 / 1,643 ms, and the second 801 / 801 / 792. On `4eb8f01` they took 10,684 and 4,423. MooseFS has no such option.

- **`renames` takes 26 messages for an operation here, and 9 without the delay.** `4eb8f01` takes 18 either way. That was not traced.
- With `--count-waits`, in `hotdir` at 500 a second, the median create waits for two writes and a round trip, its close for two writes, and the rename for one of each. So a publish has five writes in a row, against a floor of three, and its four messages are the floor.

## `farm` at 40,000 a second

| No fault | Series | p99, ms | of mutations | Longest, ms | |
|---|---|---|---|---|---|
| Now | A | 10.4 / 9.5 / 9.6 | 13.7 / 12.3 / 12.5 | 91 / 112 / 44 | |
| Tuned | A | 6.6 / 6.6 / 6.5 | 8.6 / 8.6 / 8.3 | 62 / 68 / 78 | |
| `08ef9d0` | A | 9.0 / 8.7 / 8.7 | 14.5 / 13.6 / 14.6 | 95 / 88 / 94 | 5 / 6 / 3 calls failed, as in `renames` |
| `4eb8f01` | A | 5,308 | 8,520 | 8,877 | |
| MooseFS | A | 9,568 | 8,061 | 15,552 | 26,456 a second, and 65 wrong answers |
| Now | B | 8.7 / 8.2 / 9.2 | 11.3 / 10.8 / 11.9 | 63 / 69 / 78 | |
| Beside `allmend scrub --rate 200M` | B | 9.1 / 9.1 / 10.0 | 11.9 / 11.8 / 13.1 | 71 / 114 / 70 | |

The scrub added 0.4, 0.9 and 0.8 ms to the p99, within its aim of 1, and up to 1.2 ms to that of mutations. In its 8 s it checked 9,000 files and read 260 MiB, far below its limit, and raised no alarm.

| Two nodes die, A | p99, ms | of mutations | Longest, ms | for untouched files | [Excused](../../tools/bench/README.md#what-is-checked) |
|---|---|---|---|---|---|
| Killed | 11.5 / 10.9 / 10.5 | 20 / 18 / 16 | 663 / 675 / 678 | 57 / 83 / 99 | 5 / 5 / 5 |
| Stopped | 13.6 / 14.6 / 18.7 | 1,376 / 1,278 / 1,507 | 3,161 / 3,148 / 3,135 | 69 / 102 / 93 | 5 / 5 / 5 |
| Killed, `--rejoin` | 14.8 / 14.8 / 13.2 | 23 / 24 / 20 | 459 / 503 / 453 | 59 / 67 / 91 | 2 / 0 / 0 |
| Stopped, `--rejoin` | 13.1 / 13.8 / 13.3 | 19 / 21 / 20 | 439 / 471 / 416 | 149 / 62 / 54 | 0 |
| Killed three times in one run, `--rejoin` | 13.4 | 22 | 440, 520, 564 | 61, 92, 131 | 0 |
| Killed, `--rejoin`, tuned, B | 15.9 | 24 | 458 | 61 | 0 |
| Stopped, `--rejoin`, tuned, B | 15.1 | 27 | 441 | 94 | 0 |

With `--rejoin`, **three of the six kills in A missed the aim of 500 ms, and every fault missed that of 50 ms.** [The plot](plots/kills.svg) is the run with three kills, drawn from a timeline that was rounded to 100 operations a second and to 1 ms.

## Tasks and tiles, in B

| ms | Now | Tuned | `4eb8f01` | `08ef9d0` | MooseFS |
|---|---|---|---|---|---|
| `start`: the slowest job | 1,397 / 1,357 / 1,407 | 1,247 / 1,251 / 1,299 | 4,265 / 4,171 / 4,357 | 2,476 / 2,454 / 2,647 | 7,673 / 7,365 / 6,549 |
| the slowest second job | 827 / 850 / 903 | 720 / 689 / 790 | 2,654 / 2,729 / 3,011 | 792 / 759 / 810 | 5,209 / 5,322 / 4,465 |

| `cold --scale 0.2`, ms | Now | `4eb8f01` | `08ef9d0` | MooseFS | Times MooseFS |
|---|---|---|---|---|--:|
| Imports, all nodes | 242 / 247 / 237 | 468 / 481 / 469 | 308 / 311 / 298 | 1,089 / 1,151 / 1,056 | 4.5 |
| `du` | 1,567 / 1,223 / 1,152 | 8,470 / 6,110 / 5,888 | 8,101 / 7,621 / 7,836 | 2,318 / 2,307 / 2,174 | 1.9 |
| again | 552 / 491 / 479 | 5,127 / 4,389 / 3,993 | 848 / 718 / 674 | 2,393 / 2,411 / 2,263 | 4.9 |
| `ls -l` | 443 / 415 / 389 | 3,441 / 3,269 / 2,935 | 1,856 / 2,035 / 1,837 | 2,280 / 2,287 / 2,149 | 5.5 |
| again | 327 / 303 / 261 | 2,886 / 2,958 / 2,455 | 361 / 468 / 354 | 1,515 / 1,547 / 1,366 | 5.0 |
| Imports | 113 / 75 / 92 | 360 / 382 / 315 | 171 / 185 / 196 | 246 / 233 / 209 | 2.5 |
| again | 41 / 30 / 39 | 361 / 376 / 332 | 12 / 14 / 14 | 169 / 159 / 149 | 4.1 |
| `rsync -a` | 972 / 885 / 837 | 2,556 / 2,540 / 2,431 | 982 / 962 / 1,112 | 2,005 / 2,099 / 2,001 | 2.3 |
| Untar | 1,166 / 1,180 / 1,054 | 3,138 / 2,978 / 2,933 | 934 / 926 / 1,024 | 2,914 / 3,120 / 2,768 | 2.5 |
| `rm -r` | 404 / 419 / 386 | 784 / 908 / 953 | 1,269 / 1,005 / 1,334 | 421 / 580 / 468 | 1.2 |

**The aim of twice MooseFS is missed in the first `du` and in `rm -r`.**

| `tiles` | Reads a second | Their p99, ms | Longest call, ms | Reads of the disk for each | Wrong answers |
|---|---|---|---|--:|---|
| Now | 546,923 / 486,618 / 534,283 | 1.5 / 1.7 / 1.5 | 42 / 35 / 42 | 0.13 | 0 |
| `4eb8f01` | 368,377 / 342,192 / 388,712 | 1.7 / 1.7 / 1.6 | 40 / 58 / 36 | 0.99 | 0 |
| `08ef9d0` | 527,469 / 515,082 / 502,245 | 1.6 / 1.7 / 1.7 | 27 / 44 / 44 | 0.85 | 0 |
| MooseFS | 25,430 / 28,724 / 26,822 | 219 / 236 / 233 | 1,262 / 947 / 887 | | 2 / 0 / 1 |

## One mount's bytes, in B

The program of [threads-for-bytes](../decisions/threads-for-bytes.md), as the driver of `allmend measure --nodes 2`. Each figure lasts a second at most.

| | Now | with 0.5 ms | with no checksums | `4eb8f01` | with 0.5 ms | MooseFS |
|---|---|---|---|---|---|---|
| Again, 4 KiB, 1000/s | 44 / 42 / 37 | 29 / 32 / 38 | 27 / 43 / 35 | 5.7 / 6.1 / 6.8 | 1.4 / 1.4 / 1.4 | 663 / 647 / 906 |
| 8 threads | 221 / 217 / 217 | 164 / 197 / 209 | 205 / 227 / 199 | 23 / 25 / 26 | 8.1 / 8.1 / 8.1 | 5,213 / 5,039 / 5,547 |
| Again, 64 KiB | 20 / 18 / 15 | 17 / 14 / 18 | 16 / 17 / 20 | 4.1 / 4.7 / 4.8 | 1.2 / 1.2 / 1.2 | 112 / 111 / 128 |
| 8 threads | 117 / 119 / 108 | 95 / 105 / 103 | 115 / 111 / 113 | 12 / 12 / 12 | 5.6 / 6.1 / 6.1 | 618 / 671 / 726 |
| Cold, 4 KiB, MiB/s | 132 / 131 / 128 | 103 / 119 / 114 | 125 / 121 / 131 | 22 / 25 / 24 | 5.0 / 6.0 / 5.0 | 474 / 499 / 540 |
| Cold, 64 KiB | 588 / 890 / 484 | 434 / 412 / 800 | 775 / 625 / 544 | 264 / 291 / 274 | 75 / 75 / 78 | 506 / 505 / 587 |
| Cold, 1 MiB | 1,385 / 1,430 / 1,460 | 1,100 / 1,196 / 1,511 | 1,371 / 1,801 / 1,985 | 902 / 879 / 904 | 541 / 557 / 527 | 516 / 508 / 579 |
| 8 threads | 3,854 / 4,527 / 4,137 | 2,946 / 3,468 / 3,706 | 3,705 / 4,400 / 3,996 | 1,139 / 1,276 / 1,114 | 791 / 913 / 916 | 2,322 / 2,302 / 2,415 |
| Just written, 64 KiB | 703 / 808 / 690 | 602 / 576 / 622 | 803 / 759 / 851 | 324 / 300 / 296 | 76 / 81 / 78 | 455 / 547 / 590 |
| Just written, 1 MiB | 1,289 / 1,390 / 1,258 | 1,269 / 1,202 / 1,224 | 1,549 / 1,424 / 1,367 | 852 / 910 / 854 | 492 / 583 / 480 | 498 / 530 / 598 |
| Writing, 4 KiB | 111 / 97 / 102 | 89 / 94 / 98 | 93 / 97 / 105 | 95 / 119 / 115 | 76 / 92 / 88 | 48 / 50 / 53 |
| Writing, 64 KiB | 394 / 413 / 430 | 387 / 377 / 424 | 436 / 409 / 409 | 388 / 340 / 396 | 285 / 355 / 275 | 361 / 388 / 400 |
| Writing, 1 MiB | 1,175 / 1,310 / 1,327 | 1,010 / 967 / 954 | 1,300 / 1,264 / 1,261 | 800 / 667 / 803 | 535 / 689 / 550 | 392 / 382 / 419 |
| 8 threads | 2,047 / 2,360 / 2,164 | 1,754 / 1,833 / 1,730 | 1,946 / 2,170 / 2,108 | 998 / 1,052 / 917 | 620 / 777 / 707 | 2,312 / 2,411 / 2,584 |
| Eight mixed streams | 3,664 / 3,691 / 3,503 | 3,003 / 3,061 / 3,165 | 3,217 / 3,575 / 3,779 | 1,133 / 1,132 / 1,205 | 924 / 928 / 1,003 | 2,493 / 2,315 / 2,552 |
| A lookup beside them, p99, ms | 6.7 / 5.3 / 6.3 | 6.4 / 5.3 / 5.9 | 5.5 / 4.7 / 6.6 | 24 / 27 / 21 | 21 / 6.5 / 11 | 3.5 / 3.8 / 3.8 |
| Publishing 64 KiB, files/s | 1,400 / 1,417 / 1,371 | 488 / 503 / 515 | 1,228 / 1,447 / 1,402 | 1,127 / 1,055 / 1,148 | 447 / 511 / 512 | 575 / 521 / 650 |
| 8 threads | 2,981 / 2,746 / 2,551 | 2,340 / 2,500 / 2,481 | 2,817 / 2,770 / 2,723 | 2,530 / 2,241 / 2,617 | 2,133 / 2,639 / 2,442 | 1,565 / 1,441 / 1,576 |

MooseFS failed all 32 checks of freshness in each run, and Allmend none.

| `allmend disk bench`, 1 MiB, 8 in flight, GB/s | 1 session | 4 sessions | with 0.5 ms: 1 | 4 |
|---|---|---|--:|--:|
| Reads | 1.71 / 1.76 / 2.15 | 5.46 / 5.66 / 6.06 | 1.92 | 5.18 |
| Writes | 3.03 / 2.80 / 3.18 | 6.80 / 7.28 / 7.50 | 2.48 | 6.99 |

| Aim | By medians | |
|---|---|---|
| A cold file in reads of 4 KiB at 0.5 ms: 1,024 MiB/s | 114 | **missed** |
| 1 MiB, twice MooseFS: one reader, one writer | 2.8, 3.3 | met |
| ... eight readers, eight writers | 1.8, 0.9 | **missed** |
| 70% of the bare disk: one reader and one session; eight and four; eight writers and one | 85, 77, 75% | met |
| ... one writer | 45% | **missed** |
| A lookup beside eight streams: 1 ms | 6.3 | **missed** |
| Checksums cost streams under 5%: writers, and eight readers | nothing | met |
| ... one reader: 1 MiB and 64 KiB, cold; just written | 21 and 6%; 9 and 12% | **missed** |

Writes of 4 KiB are 11% slower than on `4eb8f01` without latency, and 7% faster with it. The runs of the two overlap.

## A rehearsal on `fe948e63`

One run each, on a quiet host. `farm` made 76,207 a second, tuned 87,229, without checksums 77,192, and on the baseline 92,568. `mixed` made 32,400, tuned 37,284, and on the baseline 6,755.
`tiles` made 553,179 reads a second. The program for bytes, the bare disk and the counts in a row ran once too, and said the same as above.

## Not run

`--warm`, partitions, power cuts, a scrub beside dying nodes, and a FUSE daemon that does nothing.

## One mount's reads and writes, as the manual gave them

One mount of two, on 32 idle cores under Linux 6.18, with the stand-in disk in memory. Each figure is the median of [three runs](speeds-at-da52e03c.md#one-mounts-bytes-in-b), which can differ by a third or more.
The reads were direct ones, which now take `O_DIRECT`. "0.5 ms" is with `allmend disk serve --fault latency_us=500`.

| | Allmend | 0.5 ms | `4eb8f01` | 0.5 ms | MooseFS |
|---|--:|--:|--:|--:|--:|
| Reading again, 4 KiB at random, 1 and 8 threads, 1000/s | 42 and 220 | 32 and 200 | 6.1 and 25 | 1.4 and 8.1 | 660 and 5,200 |
| The same, 64 KiB | 18 and 120 | 17 and 100 | 4.7 and 12 | 1.2 and 6.1 | 110 and 670 |
| A cold file in reads of 4 and 64 KiB, MiB/s | 130 and 590 | 110 and 430 | 24 and 270 | 5.0 and 75 | 500 and 510 |
| One and eight cold files, 1 MiB | 1,400 and 4,100 | 1,200 and 3,500 | 900 and 1,100 | 540 and 910 | 520 and 2,300 |
| A new file in writes of 4 and 64 KiB | 100 and 410 | 94 and 390 | 120 and 390 | 88 and 280 | 50 and 390 |
| One and eight new files, 1 MiB | 1,300 and 2,200 | 970 and 1,800 | 800 and 1,000 | 550 and 710 | 390 and 2,400 |
| A lookup beside eight streams, p99, ms | 6.3 | 5.9 | 24 | 11 | 3.8 |

Each call is a round trip to the node, about 25 µs on that machine, so small calls are slow whatever is cached. Use large ones, or a mapping.
MooseFS reads again from the page cache, and so missed every write that the other mount had just made.

In single runs of earlier code, `cp` of 1 GiB made 1,700 MiB/s, and `dd bs=1M conv=notrunc,fsync` 1,900 into a preallocated file and 2,200 over a written one. With 0.5 ms each made 1,400 to 1,500.
