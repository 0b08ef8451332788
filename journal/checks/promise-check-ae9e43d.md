# The promises, checked on ae9e43d

[`check.py`](../../tests/promises) made 2,908,951 calls on this commit, beside 612 faults: five rounds with every load and fault, the scenes, and loads that aim at the latest fixes.
It made 1,035,362 more on `9698559`, thirteen commits earlier, and 2,213,991 on `2cad9d9`, 23 commits later. Of the 114 [promises](../../tests/promises/list.md), **15 are broken, 80 held, and 19 were not checked.**
A promise counts as broken if it broke on any of the three. On [`d7d919c`](promise-check-d7d919c.md) it was 16, 78 and 20.

These runs lost no confirmed data, read no wrong byte, gained no right, and cost no healthy node its mount. One [old reproducer](#the-reproducers-of-548bb41) still loses data.
All of it ran on Linux 7.3, on 32 cores with a load average of 25 to 2,900. **There was no run on an idle machine, none of `allmend torture`, and none on a commit after `2cad9d9`.**

## What clients got

| | | `9698559` | `ae9e43d` | `2cad9d9` | Its known issue |
|--:|---|--:|--:|--:|---|
| 1 | **New.** On a node that is leaving cleanly, a seek to the end of a file returns 2^62. | 1 | 4 | 0 | None. [Fixed](../bugs/a-seek-found-the-hidden-end.md) since, in `208d26d1` |
| 2 | **New.** From half a second into a pause, `FIONREAD` says 0 of a file that has bytes to read, and that nobody changes. | not tried | 1,768 | 0 | None. Its cause was [taken out](../bugs/a-hidden-end-killed-appenders.md) since, in `2481c873` |
| 3 | The offset after an `O_APPEND` write is not that write's end. | 1,237 | 3,162 | 1,993 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 4 | In a working directory that another node moves, `getcwd` says `ENOENT`. | 11 | 30 | 6 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 5 | A killed client lives on for up to 3.5 s during a fault. The causes were not traced. | 2 | 15 | 11 | presumably [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 6 | `fchmod` through an old descriptor is refused to a file's new owner on a node that is silent or dead. A dead mount says `EPERM` for it, not `ENOTCONN`. | 24 | 69 | 21 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 7 | `flock` on a directory excludes nobody on another node. | 12 | 7 | not tried | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 8 | The old checker says that a log ends early by a mapping. | 403 | 402 | 404 | None: [it takes a dead mount's `SIGBUS` for an end](promise-check-d7d919c.md#row-9-is-the-checkers-mistake) |
| 9 | **New.** A `splice` or `sendfile` that is under way as its node stops gives only a file's first pages. | 0 | 1 | 1 | None |
| 10 | A read by AIO or io_uring finds a log's old end on a node that is paused and fenced. | 0 | 0 | 315 | [the old end](../bugs/pages-stay-behind-a-busy-one.md) |

Row 1 showed by chance in the old checker. When aimed at, it hit 4 of 120 programs in 20 leaves, and none in 7 kills; `fstat` was always right. The cause is by reading: a node that leaves raises the sizes of its open files
(`hide_ends`, in `fuse/src/calls/leaving.rs`) without waiting for a seek that it has just answered, and `generic_file_llseek` reads `i_size` after the reply. Row 2 is the watchdog's raise to the same size, cut to an `int`.

On `2cad9d9` neither showed, in 75 aimed leaves and 24 aimed pauses. They were all that broke C3 and C11.

Row 9 is probably a short transfer before an error, which POSIX allows, and the judge only for `read`. It gave 8,192 of 8,256 bytes in a fence, and 12,288 of at least 14,192 in a kill.
Both times the node stopped during the call, and the program's next call got `ENOTCONN`. The record cannot prove that cause, so it is counted.

Row 8 is in none of the counts below. All 806 on `ae9e43d` and `2cad9d9` were on a node that had been struck fatally, and whose mount answered no later call. The present checker, which tells a failure from an end, saw none.

## What has changed since d7d919c

- **B13 has a verdict, and held.** The unchanged scene replayed 252 MiB twice on each build, slowed to 24 s, and no call waited for it.
- No read by AIO or io_uring found an old end on a paused node (C4). **That fix is the one that `2481c873` has taken out, and on `2cad9d9` that answer is back: row 10.**
- No save in a node's own directory waited (F9), and `fstat` of an `O_PATH` descriptor outlived the file (N3).
  No path was stale (C9). Each of these three promises still has a known issue: see below.
- C3 and C11 are newly broken, by rows 1 and 2. The raise in a leave came with `d297961c`, and that in a pause with `bc0e1b7f`.

## The loads that aim at the latest fixes

They were written for this check, and are not in `tests/promises`. None has been run against a build without its fix.
**They missed two bugs of this commit,** which a review found: [appenders that the raise in a pause killed](../bugs/a-hidden-end-killed-appenders.md), and [a crash that undid a hole under a later write](../bugs/a-crash-undid-a-hole-under-a-later-write.md), against B2 and A3.

| Load or scene | What it does | Outcome on `ae9e43d` |
|---|---|---|
| `walks` | Three nodes keep changing the directories through which others walk, while the right to search one comes and goes. Its count of links is judged too. Waits are judged only by B7's 30 s. | Only row 6 |
| `--jobs ends` | More readers by `sendfile`, `splice`, AIO, io_uring and mappings, of logs and of files that are saved, beside 29 short pauses, and then beside fences and leaves. | No wrong byte or end |
| `--scene ends` | Eleven kinds of call begin before, in and after 22 pauses of 0.5 to 1.8 s, on files that were open only for reading. | Only row 2 |
| `seeks` | Six programs seek to the end of files that another node writes, while their node leaves or dies. | Row 1 |
| `punches` | A node dies, at times with the disk, while it punches or zeroes six files of up to 900 extents. Another node then writes to them. | All 120 were whole or absent, and stayed so. The crash cut 21 of the calls short |
| `programs` | Two nodes open a program for writing, and three start it. | 391 succeeded, never both kinds at once. Each of 90 `ETXTBSY` had a rival |
| `names`, `bursts`, `moves`, `publish` | The usual races of `rename`, at three times the pace and with more clients killed. | Only row 4 |

## Broken

| Promise | Observations on `ae9e43d` | Violations | On the other two | Rows above |
|---|--:|--:|--:|---|
| B9 | 1,846,235 | 31 | 330 | 6, 9, 10 |
| B10 | 146,917 | 31 | 330 | 6, 9, 10 |
| C3 | 108,332 | 4 | 0 | 1 |
| C4 | 225,794 | 1 | 316 | 9, 10 |
| C10 | 308,208 | 30 | 14 | 6 |
| C11 | 709,610 | 1,772 | 1 | 1, 2 |
| C13 | 126,444 | 3,162 | 3,230 | 3 |
| F1 | 2,826,850 | 30 | 17 | 4 |
| F2 | 57,274 | 31 | 330 | 6, 9, 10 |
| F3 | 145,908 | 39 | 31 | 6 |
| F5 | 43,031 | 39 | 31 | 6 |
| F7 | 2,385 | 15 | 13 | 5 |
| N4 | 107,796 | 30 | 17 | 4 |
| N6 | 20,075 | 7 | 12 | 7 |
| X3 | 190,315 | 30 | 14 | 6 |

## Held, with the number of observations on ae9e43d

**B1** 176,240; **B2** 338,798; **B3** 469,647; **B4** 87; **B5** 136,913; **B6** 277; **B7** 2,826,760; **B8** 33; **B11** 823; **B12** 26,313; **B13** 11,525; **C1** 40,317; **C2** 429,827; **C5** 109,877; **C6** 5,629; **C7** 171,140; **C8** 463,792; **C9** 579,250; **C12** 1,185; **C14** 4,240; **C15** 68,081; **D1** 42,132; **D2** 108,755; **D3** 7,261; **D4** 3; **D5** 188,912; **D6** 115,593; **D7** 109,824; **D8** 6; **D9** 6; **D10** 13,329; **A1** 113,587; **A2** 469,661; **A4** 29; **A5** 58; **F4** 612; **F6** 546; **F8** 514,121; **F9** 136,746; **F10** 3; **F11** 5; **F12** 2; **P1** 20; **P2** 20; **P3** 20; **P4** 73; **P5** 15; **P7** 3; **P8** 2; **P9** 8; **P10** 3; **P11** 78,022; **P12** 69,232; **P13** 8; **N1** 463,792; **N2** 17,725; **N3** 12,083; **N5** 7; **N7** 7; **N8** 14; **N9** 7; **N10** 9; **S1** 15,443; **S2** 15,635; **S3** 2,337; **S5** 2; **S6** 2; **X2** 7; **X4** 7; **X6** 3; **X9** 7; **K1** 28; **K2** 1; **K3** 1; **K6** 14; **O1** 14; **O2** 3; **O3** 14; **O4** 3; **T4** 3.

That is only as far as the checker reaches, and a count of one or two is a spot check. D8, D9, F10, N7, N9, S6, O2, O4 and T4 were tried only in part, [as before](promise-check-d7d919c.md).
The [known issues](../../docs/known-issues.md) break at least these of them, in ways that the checker does not try, or too rarely for it. **They are bugs all the same.**

| Promises | By |
|---|---|
| B1, C7, D3 | A read into a mapping from another file system; `RWF_APPEND` by a caller that cannot be traced; a store beside a punch; the bare directory after a leave; a write that LIO holds |
| B6, B7 | A fencer's death on an array that refuses resets; a node that is killed with its watchdog; a full thin disk that cannot flush |
| B8 | A write that is on its way when the array drops the reservation |
| C5 | A killed extension; pages that stay after `umount -f` |
| C8, C9, N1 | A `rename` that the kernel refuses by two lookups; `getcwd` on a paused node |
| C12 | A `writev` of over 256 segments |
| F9, F10 | A walk or a listing that waits for a silent owner; three dead keepers; a write that waits for a silent reader |
| N3 | Opening a removed file through an `O_PATH` descriptor |

## Not checked

B14, A3, P6, S4, X1, X5, X7, X8, X10, K4, K5, O5, O6, O7, O8, O9, T1, T2, T3.

## The reproducers of 548bb41

All 87 cases ran on this commit, and 85 did not see their bug. `read_into_mapping.c` did, in its case with a source on another file system: **that loses synced data,** against B1, C7 and D3, and is a known issue.
`killed_job_hangs.py` gave no verdict, as before. `killed_unlink.py --pause-owner` now could.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's start and end. "Old" is the checker as it was on `548bb41`, and "aimed" the present one with the loads above.

| Build | Arguments of `check.py` | Calls | Load | Outcome |
|---|---|--:|--:|---|
| `9698559` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 58,108 | 504 to 2938 | fails: 3, 6 |
| `9698559` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 21,365 | 504 to 2510 | passes |
| `9698559` | `--scene fine-print --nodes 5 --seconds 60 --seed 1000` | 55,092 | 2938 to 938 | fails: 7 |
| `9698559` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 27,049 | 2510 to 820 | passes |
| `ae9e43d` | `--jobs walks,attributes,rights,probes,moves --faults pause,pause,kill,long-pause,cut --calm 0.5 --nodes 5 --seconds 60 --seed 3000` (aimed) | 61,771 | 938 to 385 | fails: 6 |
| `ae9e43d` | `--scene punches --calm 0.1 --nodes 4 --seconds 50 --seed 3000` (aimed) |  | 385 to 368 | no verdict: a mistake in the new scene, at its first record |
| `ae9e43d` | `--jobs ends,logs,saves,submitted,maps --faults pause --calm 0.4 --nodes 5 --seconds 60 --seed 3000` (aimed) | 133,436 | 820 to 332 | fails: 3, 5 |
| `ae9e43d` | `--jobs programs --faults pause,kill,cut,long-pause,restart --client-kills 0 --calm 2 --nodes 4 --seconds 50 --seed 3000` (aimed) | 4,727 | 368 to 217 | passes |
| `ae9e43d` | `--jobs moves,names,bursts,publish --pace 0.3 --client-kills 4 --nodes 5 --seconds 70 --seed 3000` | 64,680 | 332 to 198 | fails: 4 |
| `ae9e43d` | `--scene punches --calm 0.1 --nodes 4 --seconds 50 --seed 3000` (aimed) | 12,629 | 198 to 142 | passes |
| `9698559` | `--nodes 6 --seconds 120 --rounds 3 --seed 2000` (old) | 873,748 | 504 to 142 | fails: 1, 3, 4, 5, 8 |
| `ae9e43d` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 72,531 | 142 to 145 | fails: 3, 5, 6 |
| `ae9e43d` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 20,985 | 142 to 129 | passes |
| `ae9e43d` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 26,423 | 145 to 132 | passes |
| `ae9e43d` | `--scene ends --calm 0.1 --nodes 4 --seconds 50 --seed 3000` (aimed) | 13,200 | 129 to 120 | fails: 2 |
| `ae9e43d` | `--scene thin --nodes 5 --seconds 60 --seed 1000` | 28,787 | 132 to 127 | passes |
| `ae9e43d` | `--scene fine-print --nodes 5 --seconds 30 --seed 1000` | 33,080 | 120 to 135 | fails: 7 |
| `ae9e43d` | `--scene seeks --faults restart,restart,restart,kill --calm 0.05 --nodes 4 --seconds 50 --seed 3000` (aimed) | 7,718 | 130 to 115 | fails: 1 |
| `ae9e43d` | `--nodes 6 --seconds 120 --rounds 3 --seed 2000` (old) | 918,352 | 217 to 224 | fails: 3, 4, 5, 8 |
| `ae9e43d` | `--jobs ends,logs,saves,submitted,maps,probes --faults pause,long-pause,restart,kill,long-cut --calm 0.4 --nodes 5 --seconds 80 --seed 3001` (aimed) | 191,381 | 310 to 193 | fails: 3, 5 |
| `ae9e43d` | `--nodes 6 --seconds 120 --rounds 2 --seed 1030 --jobs saves,logs,flag,cells,maps,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 615,430 | 319 to 121 | fails: 3, 4, 5, 6 |
| `ae9e43d` | `--scene whole --nodes 5 --seconds 40 --seed 1000` | 12,664 | 131 to 121 | passes |
| `ae9e43d` | `--scene slow --nodes 5 --seconds 40 --seed 1000` | 85,595 | 121 to 123 | fails: 3, 4, 5 |
| `ae9e43d` | `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 86,799 | 121 to 121 | fails: 3 |
| `ae9e43d` | `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 69,288 | 123 to 116 | fails: 3 |
| `ae9e43d` | `--scene refused --nodes 5 --seconds 40 --seed 1000` | 33,907 | 121 to 111 | passes |
| `ae9e43d` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 93,624 | 134 to 111 | passes |
| `ae9e43d` | `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 78,333 | 116 to 126 | fails: 3 |
| `ae9e43d` | `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 74,510 | 111 to 136 | fails: 3 |
| `ae9e43d` | `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 71,067 | 111 to 133 | fails: 3 |
| `ae9e43d` | `--scene operator --nodes 5 --seconds 40 --seed 1000` | 73,118 | 126 to 136 | fails: 3, 9 |
| `ae9e43d` | `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 24,916 | 136 to 133 | passes |
| `2cad9d9` | `--scene seeks --faults restart,restart,restart,kill --calm 0.05 --nodes 4 --seconds 50 --seed 3000` (aimed) | 7,942 | 32 to 27 | passes |
| `2cad9d9` | `--scene ends --calm 0.1 --nodes 4 --seconds 50 --seed 3000` (aimed) | 14,076 | 28 to 47 | passes |
| `2cad9d9` | `--jobs ends,logs,saves,submitted,maps,probes --faults pause,long-pause,restart,kill,long-cut --calm 0.4 --nodes 5 --seconds 80 --seed 3001` (aimed) | 252,874 | 47 to 58 | fails: 3, 5, 9, 10 |
| `2cad9d9` | `--scene punches --calm 0.1 --nodes 4 --seconds 50 --seed 3000` (aimed) | 12,098 | 58 to 56 | passes |
| `2cad9d9` | `--jobs moves,names,bursts,publish --pace 0.3 --client-kills 4 --nodes 5 --seconds 70 --seed 3000` | 96,264 | 60 to 51 | passes |
| `2cad9d9` | `--jobs walks,attributes,rights,probes,moves --faults pause,pause,kill,long-pause,cut --calm 0.5 --nodes 5 --seconds 60 --seed 3000` (aimed) | 87,051 | 56 to 44 | fails: 4, 6 |
| `2cad9d9` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 84,116 | 44 to 45 | fails: 3, 6 |
| `2cad9d9` | `--scene seeks --faults restart --calm 0.05 --nodes 4 --seconds 100 --seed 3001` (aimed) | 13,226 | 51 to 40 | passes |
| `2cad9d9` | `--jobs programs --faults pause,kill,cut,long-pause,restart --client-kills 0 --calm 2 --nodes 4 --seconds 50 --seed 3000` (aimed) | 4,572 | 45 to 30 | passes |
| `2cad9d9` | `--nodes 6 --seconds 120 --rounds 3 --seed 2000` (old) | 1,641,772 | 27 to 87 | fails: 3, 4, 5, 8 |
