# The promises, checked on a984afa

[`check.py`](../../tests/promises) made 7,908,282 calls on this commit, beside 1,184 faults. Of those calls, 5,540,517 were by the checker as it was on `548bb41`, in 15 rounds with every load and fault on 4 to 8 nodes.
The rest were by the present one, with each of its 26 scenes. Of the 114 [promises](../../tests/promises/list.md), **25 are broken, 85 held, and 4 were not checked.**
The checker broke 17, where on [`19096e4`](promise-check-19096e4.md) it broke 19. [Aimed tests](#what-the-aimed-tests-got) of known issues broke the other 8. The last report did not count such tests.

The checker's runs lost no confirmed data, read no wrong byte, and cost no healthy node its mount. **The aimed tests did lose data,** by two known issues: a read into a mapping, and SQLite in WAL mode.
One kind of violation is new to these checks, and `0053c95` has it too. All of it ran on Linux 7.3, within 37 minutes, mostly on 11 of 32 cores that other work shared. No limit was changed, and no run was repeated to make it pass.

## What clients got

| | | Times | Its known issue |
|--:|---|--:|---|
| 1 | **New.** `fsync` of a directory says `EIO` when the disk refuses the buffered writes of an unrelated file. | 1 | None at this commit |
| 2 | The offset after an `O_APPEND` write is not that write's end. | 6,888 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 3 | In a working directory that another node moves, `getcwd` says `ENOENT`. | 43 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 4 | A killed client lives on for seconds during a fault. The longest example took 3.5 s. | 32 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 5 | `fchmod` through an old descriptor goes by the old owner on a node that is silent or dead, and is refused. | 19 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 6 | `flock` on a directory excludes nobody on another node. | 7 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 7 | An open FIFO that another node has removed says `ESTALE`. | 7 | [a file removed elsewhere](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 8 | A `rename` of one name of a file onto another says `EPERM`. It should do nothing, and succeed. | 7 | [two links](../bugs/a-rename-between-two-links-can-be-refused.md) |
| 9 | A read by AIO or io_uring finds a log's old end on a silent node. | 9 | [the old end](../bugs/pages-stay-behind-a-busy-one.md) |
| 10 | A `sendfile` or `splice` stops at a page as its node ends. | 3 | None: [a short transfer before an error](promise-check-e2fdc14.md#what-clients-got) |
| 11 | The old checker says that a log ends early by a mapping. | 1,687 | None: [it takes a dead mount's `SIGBUS` for an end](promise-check-d7d919c.md#row-9-is-the-checkers-mistake) |

**Row 1.** It came in the scene `refused`, just as that node logged the loss of the scene's own file. An `fsync` of a directory syncs all that its node has done (D7), and `Fs::sync` returns any file's error.
So the error is true, and loses nothing. But the caller's own names were sound, and the documents speak only of the damaged file's `fsync` and `close`.
With an `fsync` of the root put just after the write in the trial `refused_write`, it came 5 times of 5, and 6 of 6 on `0053c95`. Those two runs are in no count. F8 and N1 are broken by this one call alone, since the judge charges them with any stray error of that load.

**Row 10.** One reader got all three within 2 ms of its node's `SIGTERM`. Each gave the file's first three pages, with the right bytes. Its next call, 4 ms later, said `ENOTCONN`.

**Row 11** is in none of the counts below. All of it was on a node that had been struck, but it was not traced call by call. The present checker, which tells a failure from an end, saw none.

## What the aimed tests got

| | Test | Outcome |
|---|---|---|
| A | `read_into_mapping.c`, `read_during_a_stall.py`, `read_from_another_mount.py` | **Synced data is lost.** From another file system, 30 and 47 of 1,000 reads were not in the file, and by a ring 45. The other two programs lost a read too. |
| B | SQLite in WAL mode, below | **A confirmed commit is lost.** That is against the intent of B1: the log's bytes outlive the crash, and another node then writes over them. |
| C | `page_filled_without_lease.py` | A mapping showed old bytes 0.07 s after a write had returned. |
| D | `seek_as_its_node_is_killed.py` | One of 32 starved seekers got 2^62. None of 800 did on a processor that was merely busy. |
| E | `old_end_on_a_paused_node.py` | AIO and `sendfile` found the old end. |
| F | `recovery_behind_a_bystander.py` | A recovery took 41 s. |
| G | `path_below_a_moved_directory.py` | `getcwd` gave the old path after 6 of 10 renames. |
| H | `killed_behind_another.py` | A killed job was still there after 3 s. |

All are known issues. Of the 17 cases of [`tests/known-bugs/run`](../../tests/known-bugs), 10 showed their bug, and each did what its mark allows.

Of the 87 reproducers of `548bb41`, 84 did not see their bug, and `read_into_mapping.c` did, as in row A. `killed_job_hangs.py` and `killed_unlink.py --pause-owner` could not set their scenes, as on `d7d919c`.

For row B, a job on each of three nodes inserted rows into one database, with `synchronous=EXTRA`, and recorded each commit that returned. Each run took 40 s, and `integrity_check` passed after each.

| Journal | Fault | Faults | Confirmed rows | Lost |
|---|---|--:|--:|--:|
| WAL | A job is killed, and then its node | 27 | 1,192 | 0 |
| WAL | A node is killed, and its job lives on | 27 | 1,351 | **1**, that job's last, as in [the known issue](../bugs/stores-died-after-their-lock-was-given-up.md) |
| WAL | A node is paused for 4.5 s, and its job lives on | 7 | 1,510 | 0 |
| Rollback | A node is killed, and its job lives on | 27 | 1,645 | 0 |

## What has changed since 19096e4

- Its stall of 30 s did not come, in the mixed runs or in 50 cuts from the disk under `saves`. That is weak evidence: it once came in 151 such cuts, and once not in 163.
- The checker got no 2^62 from a seek, also in 46 kills under `saves`, and no old path from `getcwd`. Rows D and G still do.
- The mended `model.py` blamed nothing.
- `upgrade` went from `0053c95` to this commit. In `replay`, a recovery took 25 s, with the disk slowed by the scene. B6 allows 30.

## Broken

The observations and violations are the checker's.

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B1 | 554,327 | 0 | A, B |
| B6 | 566 | 0 | F |
| B9 | 5,020,375 | 17 | 5, 9, 10, A, C, D, E |
| B10 | 598,079 | 17 | 5, 9, 10, C, E |
| C3 | 324,967 | 0 | D |
| C4 | 476,652 | 12 | 9, 10, E |
| C5 | 304,899 | 0 | C |
| C7 | 549,718 | 0 | A |
| C9 | 1,526,111 | 0 | G |
| C10 | 752,904 | 5 | 5 |
| C11 | 1,952,991 | 0 | D |
| C13 | 326,741 | 6,888 | 2 |
| D3 | 36,445 | 0 | A |
| F1 | 7,660,491 | 51 | 1, 3, 7 |
| F2 | 238,287 | 17 | 5, 9, 10, C, E |
| F3 | 387,777 | 14 | 5 |
| F5 | 103,605 | 14 | 5 |
| F7 | 4,383 | 32 | 4, H |
| F8 | 1,361,002 | 1 | 1 |
| N1 | 1,193,294 | 1 | 1 |
| N3 | 31,015 | 7 | 7 |
| N4 | 359,814 | 43 | 3, G |
| N6 | 65,532 | 7 | 6 |
| N9 | 12,466 | 7 | 8 |
| X3 | 392,116 | 5 | 5 |

## Held, with the number of observations

**B2** 767,446; **B3** 1,430,500; **B4** 135; **B5** 337,771; **B7** 7,658,618; **B8** 69; **B11** 1,594; **B12** 28,183; **B13** 11,578; **C1** 160,995; **C2** 1,370,930; **C6** 5,554; **C8** 1,193,293; **C12** 1,320; **C14** 11,869; **C15** 181,300; **D1** 104,754; **D2** 282,577; **D4** 3; **D5** 398,869; **D6** 304,925; **D7** 181,159; **D8** 8; **D9** 8; **D10** 50,719; **A1** 191,940; **A2** 1,435,394; **A3** 381; **A4** 45; **A5** 90; **F4** 1,184; **F6** 1,028; **F9** 362,746; **F10** 3; **F11** 5; **F12** 2; **P1** 58; **P2** 47; **P3** 46; **P4** 218; **P5** 56; **P6** 1,169; **P7** 3; **P8** 2; **P9** 8; **P10** 2; **P11** 114,250; **P12** 112,013; **P13** 8; **N2** 49,456; **N5** 7; **N7** 13; **N8** 4,894; **N10** 6; **S1** 14,125; **S2** 14,318; **S3** 2,928; **S4** 6; **S5** 2; **S6** 2; **X1** 82; **X2** 7; **X4** 7; **X5** 10; **X6** 3; **X7** 40; **X8** 6; **X9** 7; **X10** 12; **K1** 30; **K2** 1; **K3** 1,193; **K4** 1,193; **K5** 11; **K6** 15; **O1** 15; **O2** 3; **O3** 15; **O4** 3; **O6** 5; **O7** 45; **T1** 56; **T2** 56; **T3** 28; **T4** 3.

That is only as far as the checker reaches, and a count of one or two is a spot check. D8, D9, F10, S6, X5, X8, X10, O2, O4, O6, T2 and T4 were tried only in part, [as before](promise-check-e2fdc14.md#held-with-the-number-of-observations).
The [known issues](../../docs/known-issues.md) break at least these of them, in ways that were not tried here. **They are bugs all the same.**

| Promises | By |
|---|---|
| B4 | A disk that is put back to a snapshot under a mounted node |
| B7 | A full thin disk that cannot flush; a hung controller that holds a write |
| B8, P6 | A write that is on its way when the array drops the reservation; a write that a lost controller or LIO holds |
| C8 | A `rename` that the kernel refuses by two lookups |
| C12 | A `writev` of over 256 segments |
| D2 | The close of an io_uring's direct descriptor; the bare directory after a leave |
| D6 | The close of a mapped file that waits for a silent node |
| A2 | A store past the end of a mapped file |
| F4, P11, P13 | A view or a control sector that cannot be written; a bad sector at the edge of a hole |
| F9, F10 | A walk or a listing that waits for a silent owner; three dead keepers; a write that waits for a silent reader |
| S3 | Space set aside past the size, in a crash |
| K3 | A repair that runs out of storage on a thin disk |

## Not checked

B14, O5, O8, O9. Nor was there a run on an idle machine, on more than 8 nodes, on another kernel, or of `allmend torture`.
The old checker made half of the 10.9 million calls that it made on `548bb41`, and each scene ran once. The checker was not run against planted bugs again, and the known issues' tests in Rust were not run.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's start and end. "Old" is the checker as it was on `548bb41`. "Calls" leaves out those of `model.py` and `twin.py`.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --rounds 2 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 716,245 | 263 to 284 | fails: 2, 3, 5 |
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 116,063 | 308 to 279 | fails: 2 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 110,932 | 322 to 308 | fails: 2 |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 115,330 | 314 to 298 | fails: 2 |
| `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 12,077 | 360 to 341 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 60,481 | 210 to 274 | fails: 6, 7, 8 |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 28,278 | 259 to 264 | passes |
| `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 7,265 | 278 to 360 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,562 | 293 to 276 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 17,091 | 256 to 268 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,416 | 289 to 278 | passes |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 100,063 | 264 to 193 | fails: 2, 4 |
| `--nodes 6 --seconds 120 --rounds 3 --seed 7000` (old) | 1,486,617 | 79 to 237 | fails: 2, 3, 4, 11 |
| `--nodes 4 --seconds 120 --rounds 4 --seed 7100 --calm 0.4` (old) | 1,290,303 | 237 to 291 | fails: 2, 3, 4, 11 |
| `--nodes 8 --seconds 120 --rounds 3 --seed 7200` (old) | 1,081,536 | 291 to 268 | fails: 2, 3, 4, 11 |
| `--nodes 6 --seconds 120 --rounds 3 --seed 7300` (old) | 950,070 | 268 to 291 | fails: 2, 3, 4, 11 |
| `--nodes 5 --seconds 110 --rounds 2 --seed 7400 --calm 0.5` (old) | 731,991 | 287 to 259 | fails: 2, 3, 4, 11 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 101,853 | 268 to 314 | fails: 2 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 101,569 | 268 to 322 | fails: 2 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 48,909 | 193 to 256 | fails: 1 |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 6,075 | 279 to 293 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 21,101 | 274 to 236 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,734 | 279 to 306 | passes |
| `--nodes 4 --seconds 120 --calm 0.3 --jobs saves --faults disk-cut --seed 5100` | 147,555 | 276 to 287 | fails: 4 |
| `--nodes 4 --seconds 120 --calm 0.3 --jobs saves --faults kill,kill,restart --seed 5000` | 206,753 | 287 to 316 | fails: 10 |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,752 | 306 to 263 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,673 | 298 to 279 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 96,355 | 172 to 281 | fails: 2, 3 |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 23,351 | 236 to 172 | passes |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 6,289 | 341 to 270 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 91,542 | 270 to 288 | fails: 2, 5, 9 |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 73,864 | 265 to 289 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 112,357 | 288 to 210 | passes |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 13,230 | 281 to 268 | passes |
