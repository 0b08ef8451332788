# The promises, checked on 548bb41

[`check.py`](../../tests/promises) ran 38 rounds on 4 to 8 nodes: **10.9 million calls and 1,434 faults** (334 pauses, 252 kills, 205 clean leaves, 189 cuts between nodes, 108 pauses
until fenced, 45 power cuts, 216 faults of the disk or its link, 85 failovers), and over 8,000 killed clients. The kills and leaves include those that end each round. Linux 7.3, on a
machine of 32 cores with a load average of 100 to 320. Of the 114 [promises](../../tests/promises/list.md), 28 are broken,
27 held, and 59 were not checked. The same checker passes on ext4. No cause below was read in the source.

## The bugs

The programs named in the last column were written to aim at one bug each. Those whose bug is still open are in `tests/known-bugs`.

| | What clients got | How often | To see it |
|--:|---|---|---|
| 1 | **A killed `mv` or `rm` takes effect after its process is gone,** and replaces or deletes a file that was published and synced later. | 35 wrong answers under load. Aimed: 69 of 144 `mv`, 31 of 144 `rm`; 0 of 288 if not killed | `killed_call_acts_late.py` |
| 2 | **A cached read gives zeros** after or during another node's truncate or save, with no fault: a file of 736 + 64 bytes read as 4,096. `SEEK_END` gives sizes that the file never had. | 3,926 reads: 254 with zeros in the middle, 49 with no change of size under way. 0.6% of reads beside a local appender, 0.005% without. 171 sizes | `check.py DIR --jobs saves --faults ''` |
| 3 | **`RWF_APPEND` overwrites other nodes' synced appends.** After an appender's node has died it leaves a hole, with nothing overlapping. The offset after `O_APPEND` is wrong. | 17,356 confirmed appends lost; a hole in 20 of 20; 6,959 offsets | `--jobs flag,logs`; `dead_appender_leaves_zeros.py` |
| 4 | **A direct read into a shared mapping is lost,** even after `msync`. | 13,377 stale reads; 60 final audits | `--jobs direct --faults ''` |
| 5 | **A dead or fenced node gives stale data** by mappings, `sendfile` and `splice`. No node that kept its mount did, in the 13,082 cases looked at. | 17,649 stale answers; 5,627 calls answered by a dead mount | `--jobs cells,logs --faults kill` |
| 6 | **A node that leaves cleanly loses completed stores** to a mapping that another node is reading, and exits with 0. The program stored on for half a second with no `SIGBUS`. | 5 of 30 leaves; 1,277 stale reads under load | `leave_loses_store.py` |
| 7 | In a directory that another node has moved, `../file` is the old parent's, and **`getcwd` fails with `ENOENT`** for good once the old name has been looked up. `git` and `make` fail there. | every time | `getcwd_enoent.py` |
| 8 | `EBUSY` from `rmdir` or `rename`, when nodes race in a quiet directory. | 12, of which 8 with no fault | `--jobs bursts --faults '' --nodes 8 --seconds 140 --rounds 3` |
| 9 | A killed client lives on for seconds (3.9 s was seen) while its node waits for another node or the disk. | 84 of 8,400 | any run with pauses |
| 10 | A cut between two *other* nodes holds up `unlink` in a node's own directory until the verdict, for up to 3.2 s. | 7 waits over 2.5 s in 40 cuts | `--jobs frames --faults pair-cut` |
| 11 | `rename` says `EISDIR` or `ENOTDIR` of a source and a target that never existed together. | 4 in 2.4 million calls, 1 of them in a run with no faults | `--jobs names` |
| 12 | A healthy node's `splice` gave 64 zeros at the end of a log that is only appended to, where a fenced node's append had been. | once; 260 aimed tries did not repeat it |  |

## Broken

| Promise | Observations | Violations | Bugs |
|---|--:|--:|---|
| B1 | 521,774 | 17,973 | 1, 3, 4 |
| B3 | 1,316,135 | 3,929 | 2, 3 |
| B9 | 8,240,494 | 125,918 | 1, 2, 3, 4, 5, 6, 7, 11 |
| B10 | 527,323 | 18,515 | 1, 4, 5 |
| C1 | 207,689 | 6,807 | 4, 6 |
| C2 | 1,661,207 | 7,323 | 2, 4, 6 |
| C3 | 443,311 | 4 | 2 |
| C4 | 593,029 | 8,669 | 2, 5, 6 |
| C5 | 428,548 | 9,613 | 5, 6 |
| C7 | 740,653 | 14,904 | 4, 5, 6 |
| C8 | 2,375,786 | 4 | 11 |
| C9 | 2,984,055 | 80,984 | 1, 7, 11 |
| C11 | 1,404,340 | 4,045 | 2, 12 |
| C13 | 335,971 | 24,387 | 3 |
| D1 | 110,133 | 45 | 1, 4 |
| D3 | 35,238 | 616 | 4 |
| D5 | 550,675 | 3 | 4, 12 |
| D6 | 328,633 | 2 | 4 |
| D10 | 71,979 | 1,449 | 4, 6 |
| A2 | 1,312,209 | 3 | 3 |
| F1 | 10,375,553 | 80,601 | 7, 8 |
| F2 | 194,639 | 17,896 | 4, 5 |
| F3 | 365,051 | 5,627 | 5 |
| F5 | 96,490 | 5,627 | 5 |
| F7 | 8,414 | 98 | 1, 9 |
| F9 | 385,798 | 7 | 10 |
| N1 | 2,375,812 | 30 | 1, 8, 11 |
| N4 | 891,261 | 161,548 | 7 |

One wrong answer counts under each promise that it bears on. A read that misses a change is also counted under the promises of durability if the writer's node has since ended, so bug 4
appears under D1, D5, D6 and D10, though it needs no crash.

## Held, with the number of observations

**B2** 851,590; **B4** 114 (by `fsck` and free space); **B5** 352,016 (generations, and effects that stay); **B6** 530; **B7** 10,375,553; **B8** 108; **B11** 1,398 (remounts race the recovery by chance); **C10** 1,811,726 (times, attributes, modes); **C14** 31,455; **C15** 312,650; **D2** 418,078; **D7** 128,592 (no remount); **A1** 139,330 (names only); **A4** 38; **A5** 76; **F4** 1,434; **F6** 868; **F8** 2,428,779; **P1** 34; **P2** 40; **P3** 115; **P4** 216; **P5** 85; **N2** 108,329 (no loops tried); **N3** 37,164; **N6** 88,548; **X3** 871,954 (modes only; no ACLs).

Leaving aside bugs 1, 3 and 4, no crash took back anything that was confirmed. `fsck` was clean 76 times of 76.

## Not checked here

B12, B13, B14, C6, C12, D4, D8, D9, A3, F10, F11, F12, P6, P7, P8, P9, P10, P11, P12, P13, N5, N7, N8, N9, N10, S1, S2, S3, S4, S5, S6, X1, X2, X4, X5, X6, X7, X8, X9, X10, K1, K2, K3, K4, K5, K6, O1, O2, O3, O4, O5, O6, O7, O8, O9, T1, T2, T3, T4.

## Changes to the checker after it had reported something

Three reports were the checker's own mistakes, and were mended before the last judging of all records: a node that the *next* fault killed was counted against a cut between two nodes (3 times);
a `read` under way as its node died stopped at a page, with the error next, which POSIX allows (once); and a client's own `open` was rightly refused. `probes` and `bursts` were added after the first rounds.
