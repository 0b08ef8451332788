# The promises, checked on adf6054

[`check.py`](../../tests/promises) made 1,497,800 calls on this commit: nine rounds with every load and fault, and each scene. Of the 114 [promises](../../tests/promises/list.md), **15 are broken, 59 held, and 40 were not checked.**
On [`548bb41`](promise-check-548bb41.md) it was 28, 27 and 59, in seven times as many calls. No confirmed data was lost in any of its runs without a planted bug, and every run of `allmend torture` passed.
All of it ran on Linux 7.3, on 32 cores with a load average of 65 to 570. **There was no run on an idle machine.**

## What clients got

| | | Open? |
|--:|---|---|
| 1 | In a working directory that another node moves, `getcwd` says `ENOENT`, also with no fault, and `..` is the old parent. | [Yes](../bugs/a-slow-node-follows-a-moved-directory-late.md) |
| 2 | The offset after an `O_APPEND` write is not that write's end. | [Yes](../bugs/append-went-by-an-old-size.md) |
| 3 | A killed client lives on for up to about 3 s during a fault. The causes were not traced one by one. A caller that is alone on its file ended at once in each of eleven kinds of call. | Yes: [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md), [for an owner](../bugs/killed-caller-waits-for-a-silent-owner.md) |
| 4 | `sendfile` and `splice` find a log's old end on a node that has left, is leaving, or is cut off. | The first is [fixed since](../bugs/old-end-shows-after-a-leave.md); the others are [open](../bugs/pages-stay-behind-a-busy-one.md) |
| 5 | A log ends early by a mapping. Wherever the record tells the two apart, it was `SIGBUS` on a node that had been struck, and never zeros. That is an open failure, but the checker counts it. | Not shown to be a bug |
| 6 | A node that loses both controllers holds up the others for 90 s. | [Yes](../bugs/node-without-a-disk-holds-locks-for-90-s.md) |
| 7 | `rename` says `ENOTDIR` of two files that never existed together: twice on `f334816`, and once on `9b74880`. | [Yes](../bugs/the-kernel-refuses-a-rename-by-two-lookups.md) |
| 8 | "A fenced node wrote", on `f334816` only. It had not: each of its sessions had the same count at the disk before and after it woke, and only their address had changed. | [Fixed](../bugs/a-fenced-nodes-counters-moved-to-its-fencer.md); `no-fencing` is still caught |

One bug was new since `548bb41`: [a node did not leave while a job followed a log](../bugs/leaving-hangs-beside-a-followed-log.md). It showed only as leaves of up to 12 s, which the checker allows, so it is in none of the counts.
It is in this commit, and `5883f5a` fixes it: its reproducer then passes, and no mount that had left answered a call in 53 leaves. Two last rounds, on `9b74880`, showed nothing new.

## Broken

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B6 | 261 | 1 | 6 |
| B7 | 1,446,999 | 3 | 6 |
| B9 | 943,768 | 1,930 | 1, 4, 5 |
| B10 | 77,009 | 1,726 | 4, 5 |
| B11 | 695 | 1 | 6 (the checker counts any late recovery here) |
| C4 | 69,141 | 233 | 4 |
| C5 | 51,055 | 1,493 | 5 |
| C9 | 369,555 | 204 | 1 |
| C13 | 45,845 | 1,227 | 2 |
| F1 | 1,446,999 | 702 | 1 |
| F2 | 30,713 | 1,726 | 4, 5 |
| F3 | 168,689 | 81 | 4 |
| F5 | 53,607 | 81 | 4 |
| F7 | 1,897 | 10 | 3 |
| N4 | 49,703 | 906 | 1 |

## Held, with the number of observations

**B1** 89,931; **B2** 231,695; **B3** 159,845; **B4** 57; **B5** 109,245; **B8** 27; **B12** 14,962; **B13** 11,239; **C1** 16,518; **C2** 179,492; **C3** 51,944; **C6** 2,804; **C7** 46,415; **C8** 288,341; **C10** 190,840; **C11** 300,297; **C12** 594; **C14** 1,859; **C15** 45,852; **D1** 34,758; **D2** 78,614; **D3** 4,685; **D5** 103,486; **D6** 86,944; **D7** 83,424; **D10** 6,357; **A1** 86,930; **A2** 159,845; **A4** 19; **A5** 38; **F4** 455; **F6** 434; **F8** 318,263; **F9** 123,077; **F11** 7; **F12** 3; **P1** 17; **P2** 19; **P3** 24; **P4** 53; **P5** 19; **P8** 1; **P11** 46,644; **P12** 52,359; **P13** 12; **N1** 288,341; **N2** 10,412; **N3** 8,332; **N6** 7,777; **S1** 3,099; **S2** 2,639; **S3** 1,259; **X3** 84,680; **K1** 40; **K2** 1; **K3** 1; **K6** 20; **O1** 20; **O3** 20.

That is only as far as the checker reaches. B12, P11 and P12 count the ordinary calls of their scenes, among which were 44 deaths, two at a time, on a full volume, 11 replaced sectors and 24 corrupt inodes. B13 is of two replays of 236 MiB that took 22 s each.
The [known issues](../../docs/known-issues.md) break at least these in ways that it does not try, or too rarely for it:

| Promises | By |
|---|---|
| B1, C7, D3 | A read into a mapping from another file system; `RWF_APPEND` through AIO; a store beside a punch; the bare directory |
| B4 | A repair after lost commits |
| B8 | A write that is on its way when the array drops the reservation |
| B13, F9 | Three keepers that die together; a listing or a rename of a directory beside a silent node |
| C8, N1, N3 | Row 7; `ESTALE` from an `O_PATH` descriptor |
| C11, C12 | Zeros past the end by `splice`; a `writev` of over 256 segments |
| P1 | A second cut during a survey |
| S3 | Space from `FALLOC_FL_KEEP_SIZE` |
| X3 | The rights that go unchecked |

## Not checked

B14, D4, D8, D9, A3, F10, P6, P7, P9, P10, N5, N7, N8, N9, N10, S4, S5, S6, X1, X2, X4, X5, X6, X7, X8, X9, X10, K4, K5, O2, O4, O5, O6, O7, O8, O9, T1, T2, T3, T4.

## The reproducers of 548bb41

87 of their 87 cases were run, on `321dfe8`. 72 did not see their bug. These did: `read_into_mapping.c`, `lost_disk_90s.py`, `refused_reset.py failover`, `refused_reset.py remount`, `unreadable_sector.py unused`, `unreadable_sector.py control`, `unreadable_sector.py view`, `unreadable_table_sector.py`, `unreadable_sector.py keepers`, `corrupt_group_hangs_node.py`, `refused_but_done.py`, `unchecked.py`, `uring_worker.c`. The first is its case with a source on another file system.
Those that make a sector unreadable or corrupt ran before `c71ed24`, which was written for them. On `9b74880` the first three of `unreadable_sector.py` did not see their bug; the time ran out before the others. These could not set their scene: `killed_job_hangs.py`, `killed_unlink.py --pause-owner`.
A first attempt gave no verdict at all, since the program lay where the runner mounts its scratch space.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's end. Runs with `--scene` used this checker, as did five others that looked into rows 5 and 8; the rest used it as it was on `548bb41`.

| Build | Command | Calls | Load | Outcome |
|---|---|--:|--:|---|
| `f334816` | `check.py --seconds 120 --rounds 1 --seed 110` | 145,552 | 152 | fails: 1, 2, 5, 8 |
| `f334816` | `check.py --seconds 60 --seed 100` | 92,928 | 153 | fails: 1, 2, 5, 7, 8 |
| `f334816` | `torture --duration 3m --races --fine-print --corners --seed 2` | 260,694 | 189 | passes |
| `f334816` | `torture --duration 3m --seed 1` | 285,781 | 188 | passes |
| `f334816` | `check.py --faults long-pause --jobs frames,publish --seconds 40 --nodes 4 --seed 1` | 20,539 | 161 | passes |
| `f334816` | `check.py --scene bad-recovery --seconds 30 --nodes 4 --seed 1` | 68,085 | 161 | fails: 2, 5 |
| `f334816` | `check.py --scene bad-sectors --seconds 30 --nodes 4 --seed 1` | 56,624 | 165 | fails: 2, 5 |
| `f334816` | `check.py --scene corrupt --seconds 30 --nodes 4 --seed 1` | 55,479 | 165 | fails: 2 |
| `f334816` | `check.py --scene full --seconds 30 --nodes 4 --seed 1` | 15,751 | 165 | passes |
| `f334816` | `check.py --scene replay --seconds 30 --nodes 4 --seed 1` | 10,711 | 165 | passes |
| `f334816` | `check.py --seconds 120 --rounds 3 --seed 120` | 441,190 | 157 | fails: 1, 2, 3, 4, 5, 7, 8 |
| `f334816` | `check.py --seconds 120 --rounds 3 --seed 130 --nodes 8` | 527,534 | 147 | fails: 1, 2, 3, 5, 8 |
| `f334816` | `check.py --jobs logs --faults kill,pause,cut,long-cut,disk-cut,restart --seconds 45 --nodes 5 --seed 1` | 16,550 | 189 | fails: 2, 5 |
| `f334816` | `check.py --faults long-pause --jobs frames --seconds 12 --nodes 4 --seed 1` | 5,556 | 181 | passes |
| `f334816` | `torture --duration 3m --controllers 2 --seed 3` | 262,519 | 191 | passes |
| `f334816` | `check.py --scene operator --seconds 35 --nodes 4 --seed 1` | 71,044 | 190 | fails: 2, 5, 8 |
| `f334816` | `check.py --scene recoverer --seconds 35 --nodes 4 --seed 1` |  | 181 | no verdict: a mistake in the new scene |
| `f334816` | `check.py --scene whole --seconds 35 --nodes 4 --seed 1` | 12,827 | 193 | fails: 3, 8 |
| `674e315` | `check.py --jobs moves --faults '' --seconds 30 --seed 1` | 7,788 | 204 | fails: 1 |
| `674e315` | `check.py --scene operator --seconds 35 --nodes 4 --seed 1` | 36,451 | 202 | fails: 2, 5 |
| `674e315` | `check.py --scene recoverer --seconds 45 --nodes 5 --seed 1` | 50,300 | 198 | fails: 2, 5 |
| `674e315` | `check.py --seconds 90 --seed 200 --rounds 2` | 379,875 | 145 | fails: 1, 2, 3, 5 |
| `548bb41` | `check.py --scene full --seconds 40 --nodes 5 --seed 2` | 18,498 | 139 | passes |
| `674e315` | `check.py --scene full --seconds 90 --nodes 6 --seed 2` | 36,262 | 145 | passes |
| `548bb41` | `check.py --scene bad-recovery --seconds 40 --nodes 5 --seed 2` | 92,888 | 140 | fails: 2, 4, 5, zeros in saves |
| `548bb41` | `check.py --jobs logs --faults restart --seconds 60 --nodes 5 --seed 1` | 29,876 | 135 | fails: 2, 4, 5 |
| `674e315` | `check.py --jobs logs --faults restart --seconds 60 --nodes 5 --seed 1` | 25,443 | 135 | fails: 2, 4, 5 |
| `674e315` | `torture --faults full --duration 20s --seed 1` | 122,870 | 132 | passes |
| `548bb41` | `torture --faults full --duration 20s --seed 1` | 122,928 | 131 | passes |
| `674e315` | `check.py --scene lost-disk --seconds 10 --seed 1 --nodes 4` | 21,455 | 188 | fails: 6 |
| `674e315` | `check.py --scene slow --seconds 80 --seed 1 --nodes 5` | 147,671 | 188 | fails: 1, 2, 3, 5 |
| `f6560e2` | `check.py --jobs logs,flag,saves --pace 0.2 --client-kills 5 --seconds 90 --seed 320 --rounds 2` | 238,404 | 187 | fails: 2, 3, 5 |
| `f6560e2` | `check.py --jobs maps,cells,direct,saves --pace 0.2 --client-kills 5 --seconds 90 --seed 310 --rounds 2` | 205,180 | 194 | fails: 3 |
| `f6560e2` | `check.py --jobs names,bursts,publish,moves,locks,attributes --pace 0.3 --client-kills 6 --seconds 90 --seed 330 --rounds 2` | 171,126 | 201 | fails: 1, 3 |
| `f6560e2` | `check.py --seconds 120 --seed 300 --rounds 2` | 451,710 | 135 | fails: 1, 2, 3, 4, 5 |
| `f6560e2` | `check.py --jobs logs --faults long-pause,cut,long-cut,disk-cut,pair-cut --seconds 70 --nodes 4 --seed 2` | 20,304 | 103 | fails: 2, 3, 4, 5 |
| `f6560e2` with `no-fencing` | `check.py --faults long-pause --jobs frames,publish --seconds 25 --nodes 4 --seed 1` | 14,610 | 141 | caught |
| `f6560e2` with `close-without-commit` | `check.py --scene bad-recovery --seconds 30 --nodes 4 --seed 1` | 67,695 | 135 | caught |
| `f6560e2` with `close-without-commit` | `check.py --scene full --seconds 30 --nodes 4 --seed 1` | 17,102 | 129 | caught |
| `f6560e2` with `no-invalidation` | `check.py --scene whole --faults '' --seconds 15 --nodes 4 --seed 1` | 8,461 | 151 | caught |
| `321dfe8` | `check.py --jobs logs,flag,saves,maps,cells,direct --pace 0.3 --client-kills 4 --seconds 100 --seed 400 --rounds 2` | 538,235 | 128 | fails: 2, 3, 5 |
| `adf6054` | `check.py --scene bad-sectors --seconds 60 --seed 500 --nodes 5` | 45,681 | 281 | fails: 2, 5 |
| `adf6054` | `check.py --scene full --seconds 60 --seed 500 --nodes 5` | 15,088 | 288 | passes |
| `adf6054` | `check.py --scene recoverer --seconds 60 --seed 500 --nodes 5` | 48,505 | 281 | fails: 2, 5 |
| `adf6054` | `check.py --seconds 120 --seed 500 --rounds 3` | 368,933 | 231 | fails: 1, 2, 3, 4, 5 |
| `adf6054` | `check.py --seconds 120 --seed 510 --rounds 3` | 370,977 | 231 | fails: 1, 2, 3, 5 |
| `adf6054` | `check.py --seconds 120 --seed 520 --rounds 3 --nodes 8` | 412,505 | 218 | fails: 1, 2, 3, 5 |
| `adf6054` | `torture --duration 3m --seed 500` | 259,104 | 443 | passes |
| `adf6054` | `torture --duration 6m --races --fine-print --corners --deep-paths --crowd --seed 502` | 426,529 | 275 | passes |
| `adf6054` | `check.py --scene corrupt --seconds 60 --seed 500 --nodes 5` | 53,948 | 480 | fails: 2, 5 |
| `adf6054` | `check.py --scene operator --seconds 60 --seed 500 --nodes 5` | 52,240 | 435 | fails: 2, 5 |
| `adf6054` | `check.py --scene replay --seconds 60 --seed 500 --nodes 5` | 16,749 | 550 | no verdict: starved, it filled only 226 MiB of the journal |
| `adf6054` | `check.py --scene slow --seconds 60 --seed 500 --nodes 5` | 33,300 | 566 | fails: 1, 2, 5 |
| `adf6054` | `check.py --scene bad-recovery --seconds 60 --seed 500 --nodes 5` | 31,013 | 535 | fails: 2, 3, 5 |
| `adf6054` | `check.py --scene whole --seconds 60 --seed 500 --nodes 5` | 8,951 | 535 | passes |
| `adf6054` | `check.py --scene lost-disk --seconds 60 --seed 500 --nodes 5` | 18,471 | 314 | fails: 6 |
| `adf6054` | `torture --duration 3m --controllers 2 --seed 501` | 426,908 | 143 | passes |
| `adf6054` | `check.py --scene replay --seconds 60 --seed 500 --nodes 5` | 21,439 | 175 | passes |
| fixes of `5883f5a` | `check.py --jobs logs --faults restart --seconds 60 --nodes 5 --seed 1` | 17,133 | 185 | fails: 2, 4, 5 |
| fixes of `5883f5a` | `check.py --jobs logs,maps,cells,saves --faults restart --seconds 90 --nodes 5 --seed 2` | 109,488 | 173 | fails: 2, 4, 5 |
| fixes of `5883f5a` | `check.py --seconds 120 --seed 600` | 243,143 | 126 | fails: 1, 2, 3, 5 |
| fixes of `5883f5a` | `check.py --seconds 120 --seed 610` | 232,219 | 135 | fails: 1, 2, 3, 5 |
| `9b74880` | `check.py --seconds 70 --seed 700` | 230,879 | 66 | fails: 1, 2, 3, 5 |
| `9b74880` | `check.py --seconds 70 --seed 710` | 211,814 | 66 | fails: 1, 2, 3, 5, 7 |
