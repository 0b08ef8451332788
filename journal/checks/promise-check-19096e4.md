# The promises, checked on 19096e4

[`check.py`](../../tests/promises) made 5,533,557 calls on this commit, beside 1,620 faults. Of those calls, 3,263,410 were by the checker as it was on `548bb41`, in 14 rounds with every load and fault on 4 to 8 nodes.
The rest were by the present one, with every scene. Of the 114 [promises](../../tests/promises/list.md), **19 are broken, 91 held, and 4 were not checked.**
On [`e2fdc14`](promise-check-e2fdc14.md) it was 15, 95 and 4.

These runs lost no confirmed data, read no wrong byte, and cost no healthy node its mount. **They show two bugs that the last check did not, and that were no known issue.** Both could then be shown on `e2fdc14` too.
One [old reproducer](#the-reproducers-of-548bb41) still loses data, and **known issues [break promises that held here](#held-with-the-number-of-observations).**
All of it ran on Linux 7.3, on 32 cores with a load average of 57 to 590, within a quarter of an hour. So it is smaller than the last check, which made 8.6 million calls, and most scenes ran once.

## What clients got

| | | Times | Its known issue |
|--:|---|--:|---|
| 1 | **New.** After a node has been cut off from the disk for under 2 s, calls on one file stop for 30 s on all nodes. | 5, in 2 stalls | None then; [listed since](../bugs/a-short-cut-from-the-disk-stops-a-file-for-30-s.md) |
| 2 | **New.** A seek to the end of a file returns 2^62 as its node is killed. | 3 | None then; listed since. It is [fixed for a node that leaves](../bugs/a-seek-found-the-hidden-end.md) |
| 3 | The offset after an `O_APPEND` write is not that write's end. | 5,088 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 4 | In a working directory that another node moves, `getcwd` says `ENOENT`. | 69 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 5 | `getcwd` shows the old path, on a node that is paused or has just woken. | 3 | The same |
| 6 | A killed client lives on for seconds during a fault. One lived for 26 s, in a stall of row 1. | 25 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 7 | `fchmod` through an old descriptor is refused to a file's new owner on a node that is silent or dead. A dead mount says `EPERM` for it, not `ENOTCONN`. | 118 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 8 | `flock` on a directory excludes nobody on another node. | 7 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 9 | An open FIFO that another node has removed says `ESTALE`. | 7 | [a file removed elsewhere](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 10 | A `rename` of one name of a file onto another says `EPERM`. It should do nothing, and succeed. | 7 | [two links](../bugs/a-rename-between-two-links-can-be-refused.md) |
| 11 | A `splice` (38 times) or a read by AIO or io_uring finds a log's old end on a silent node. | 46 | [the old end](../bugs/pages-stay-behind-a-busy-one.md) |
| 12 | A `sendfile` that is under way as its node ends stops at a page. | 2 | None: [a short transfer before an error](promise-check-e2fdc14.md#what-clients-got) |
| 13 | The old checker says that a log ends early by a mapping. | 1,873 | None: [it takes a dead mount's `SIGBUS` for an end](promise-check-d7d919c.md#row-9-is-the-checkers-mistake) |
| 14 | `model.py` says that a crash has taken back too much. | 5, in 4 files | None: [the checker's mistake](#row-14-is-the-checkers-mistake) |

**Row 1.** Both times the node that lost the disk was in a `sendfile` or a `splice` of a file that a second node saved with `O_TRUNC` and a third appended to. It logged that it had been silent for longer than its lease,
and then that the file's shared lock "has waited 3.0s for this node itself". The calls ended 30 s after that loss of the lease, and no answer was wrong. In one case the node had been sent `SIGTERM`, and its leave waited too.
The cause is not established. The time is that of `OUTLAST_MAX`, in `fuse/src/cache/truncators.rs`, after which a truncator is no longer waited for.
The old checker with `--nodes 4 --jobs saves --faults disk-cut --calm 0.3` did not repeat it in 163 cuts. On `e2fdc14` it got one `sendfile` of 30 s in 151 cuts, with the same lines in the log, so the bug is no younger than that.

**Row 2.** By reading: when a node dies, its watchdog at once raises the size of each open file (`retire`, in `fuse/src/kernel/watchdog.rs`). A seek that has been answered reads the size only when its thread next runs.
A node that leaves waits for such seeks, and the watchdog does not. With 32 seekers at a low priority on one busy processor, 5 of 47 kills showed it, and none of 32 leaves. On `e2fdc14`, 6 of 53 kills did.

Rows 13 and 14 are in none of the counts below, nor are the aimed runs for rows 1 and 2. All of row 13 were on a node that had been struck, but were not traced one by one this time. The present checker, which tells a failure from an end, saw none.

### Row 14 is the checker's mistake

Each lost change was unconfirmed, had been read on no other node, and was made within 0.2 s of its node's death or pause. `model.py` was wrong in two ways:

- In three files, it read on the writer's own node, which died between that read and the test of whether it was dead. `read` then takes what it saw for the state after the crash, and so for durable.
  In each record that verdict comes just before the mount's `ENOTCONN`.
- In the fourth, a node died between that test and an append on another node, with no read between them. The append went to the true end, which the crash had moved back. The model expects it at the old end, and allows only the *last* changes to be lost.
  That explains the size that was read. The bytes were not kept, and so were not compared.

Both have been mended since. What a read shows after a crash counts as durable only if the reader's node still answers afterwards, and once that node's own changes are synced.
And if a node is found dead just after the next change on another, its last changes may be lost beneath that one change, which a read then follows. Their loss is timed like any other.
A store that loses its page in that same race would still be blamed for its `EFAULT`. That has not been seen.

## What has changed since e2fdc14

- Of its rows 1 to 4, the removed directory, the sticky bit and `chown` to -1 are gone: their trials pass, and so does `twin`. The FIFO and the two links are left, as rows 9 and 10.
- B7, C3 and C11 are newly broken, by rows 1 and 2. So is C9, by row 5, which was a known issue that the last check did not meet.
- `upgrade` went from `e2fdc14` to this commit, and not from `548bb41`.
- In `replay`, 252 MiB took 24 to 25 s on this machine, with the disk slowed by the scene. B6 allows 30.

## Broken

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B7 | 5,370,581 | 5 | 1 |
| B9 | 3,520,189 | 103 | 2, 7, 11, 12 |
| B10 | 399,464 | 101 | 7, 11, 12 |
| C3 | 220,485 | 2 | 2 |
| C4 | 340,466 | 48 | 11, 12 |
| C9 | 1,121,824 | 3 | 5 |
| C10 | 558,220 | 53 | 7 |
| C11 | 1,282,746 | 1 | 2 |
| C13 | 229,919 | 5,088 | 3 |
| F1 | 5,375,918 | 76 | 4, 9 |
| F2 | 153,653 | 101 | 7, 11, 12 |
| F3 | 395,821 | 65 | 7 |
| F5 | 117,576 | 65 | 7 |
| F7 | 4,545 | 25 | 6 |
| N3 | 24,111 | 7 | 9 |
| N4 | 200,792 | 72 | 4, 5 |
| N6 | 43,681 | 7 | 8 |
| N9 | 52,941 | 7 | 10 |
| X3 | 299,001 | 53 | 7 |

## Held, with the number of observations

**B1** 400,639; **B2** 664,432; **B3** 936,790; **B4** 162; **B5** 267,741; **B6** 817; **B8** 112; **B11** 2,269; **B12** 15,274; **B13** 5,644; **C1** 97,672; **C2** 905,095; **C5** 200,513; **C6** 3,258; **C7** 331,867; **C8** 897,578; **C12** 777; **C14** 6,655; **C15** 125,746; **D1** 83,938; **D2** 205,832; **D3** 24,383; **D4** 2; **D5** 327,125; **D6** 236,613; **D7** 228,212; **D8** 4; **D9** 5; **D10** 65,805; **A1** 239,006; **A2** 951,856; **A3** 1,371; **A4** 54; **A5** 108; **F4** 1,620; **F6** 1,452; **F8** 923,702; **F9** 294,561; **F10** 2; **F11** 4; **F12** 2; **P1** 54; **P2** 51; **P3** 56; **P4** 208; **P5** 84; **P6** 4,197; **P7** 2; **P8** 2; **P9** 4; **P10** 2; **P11** 38,735; **P12** 41,285; **P13** 8; **N1** 897,578; **N2** 33,569; **N5** 7; **N7** 12; **N8** 15,066; **N10** 6; **S1** 19,062; **S2** 18,327; **S3** 1,365; **S4** 5; **S5** 2; **S6** 2; **X1** 74; **X2** 7; **X4** 7; **X5** 9; **X6** 2; **X7** 36; **X8** 5; **X9** 7; **X10** 12; **K1** 26; **K2** 1; **K3** 1,189; **K4** 1,192; **K5** 7; **K6** 13; **O1** 13; **O2** 2; **O3** 13; **O4** 2; **O6** 5; **O7** 41; **T1** 52; **T2** 52; **T3** 26; **T4** 2.

That is only as far as the checker reaches, and a count of one or two is a spot check. D8, D9, F10, S6, X5, X8, X10, O2, O4, O6, T2 and T4 were tried only in part, [as before](promise-check-e2fdc14.md#held-with-the-number-of-observations).
The [known issues](../../docs/known-issues.md) break at least these of them, in ways that the checker does not try, or too rarely for it. **They are bugs all the same.**

| Promises | By |
|---|---|
| B1, C7, D3 | A read into a mapping from another file system, or by a caller or a ring that the node cannot see; `process_vm_writev`; a store beside a punch |
| B1, D2 | The close of an io_uring's direct descriptor; `RWF_APPEND` by a caller that cannot be traced; the bare directory after a leave |
| B1, B4 | A disk that is put back to a snapshot under a mounted node |
| B6 | A fencer's death on an array that refuses resets; a full thin disk that cannot flush; a hung controller that holds a dead node's write |
| B6, F4, P11, P13 | A view or a control sector that cannot be written; a bad sector at the edge of a hole |
| B8, P6 | A write that is on its way when the array drops the reservation; a write that LIO holds |
| C5 | A killed extension; pages that stay after `umount -f`; a page that is filled without the lease; a writer who wakes unseen |
| C8, N1 | A `rename` that the kernel refuses by two lookups |
| C12 | A `writev` of over 256 segments |
| D6 | The close of a mapped file that waits for a silent node |
| A2 | A store past the end of a mapped file |
| F9, F10 | A walk or a listing that waits for a silent owner; three dead keepers; a write that waits for a silent reader |
| S3 | Space set aside past the size, in a crash |
| K3 | A repair that runs out of storage on a thin disk |

## Not checked

B14, O5, O8, O9. Nor was there a run on an idle machine, on more than 8 nodes, on another kernel, or of `allmend torture`.
The checker was not run against planted bugs again. The aimed tests that broke promises on `e2fdc14` were not repeated, so this check says nothing of their fixes beyond its own loads.

## The reproducers of 548bb41

All 87 cases ran, and 85 did not see their bug. `read_into_mapping.c` did, in its case with a source on another file system, where 64 of 1,000 reads were not in the file: **that loses synced data,** against B1, C7 and D3, and is a known issue.
`killed_job_hangs.py` gave no verdict, as before.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's start and end. "Old" is the checker as it was on `548bb41`. "Calls" leaves out those of `model.py` and `twin.py`.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --rounds 2 --seed 1030 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 383,199 | 58 to 460 | fails: 3, 4, 5, 6, 7 |
| `--nodes 6 --seconds 120 --rounds 3 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 901,810 | 321 to 164 | fails: 3, 4, 6, 7, 11, 12 |
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 39,249 | 476 to 363 | fails: 3 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 37,139 | 469 to 379 | fails: 3 |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 42,237 | 440 to 336 | fails: 2, 3 |
| `--scene cramped --nodes 4 --seconds 80 --calm 0.4 --seed 4400` | 9,782 | 385 to 485 | passes |
| `--scene cramped --nodes 4 --seconds 120 --calm 0.4 --seed 6004` | 21,589 | 587 to 333 | passes |
| `--scene fine-print --nodes 5 --seconds 60 --seed 4500` | 28,710 | 387 to 411 | fails: 8, 9, 10 |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 15,359 | 386 to 475 | passes |
| `--scene held-writes --nodes 4 --seconds 100 --calm 0.3 --pace 4 --seed 4120` | 8,653 | 341 to 477 | passes |
| `--scene held-writes --nodes 5 --seconds 120 --calm 0.3 --pace 4 --seed 6002` | 13,230 | 587 to 333 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,891 | 322 to 482 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 16,152 | 430 to 321 | passes |
| `--scene model --nodes 4 --seconds 90 --calm 0.4 --pace 4 --seed 4101` | 6,801 | 58 to 385 | fails: 14 |
| `--scene model --nodes 4 --seconds 120 --rounds 2 --calm 0.3 --pace 4 --seed 4001 --faults kill,kill,kill,restart,long-pause,two,pause` | 19,661 | 321 to 557 | fails: 14 |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 34,167 | 411 to 469 | fails: 3 |
| `--nodes 6 --seconds 120 --rounds 5 --seed 2000` (old) | 1,084,419 | 58 to 489 | fails: 1, 3, 4, 6, 13 |
| `--nodes 8 --seconds 150 --rounds 4 --seed 2100` (old) | 1,084,072 | 58 to 425 | fails: 3, 4, 6, 13 |
| `--nodes 4 --seconds 120 --rounds 5 --seed 2200 --calm 0.4` (old) | 1,094,919 | 58 to 456 | fails: 1, 3, 4, 5, 6, 11, 13 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 43,976 | 430 to 322 | fails: 3 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 30,080 | 485 to 430 | fails: 3 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 18,091 | 477 to 412 | passes |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 6,129 | 379 to 303 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 16,037 | 412 to 430 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,386 | 363 to 309 | passes |
| `--nodes 4 --seconds 100 --rounds 3 --calm 0.3 --jobs saves --faults kill,kill,restart --seed 5000` | 310,494 | 321 to 426 | fails: 2, 12 |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,659 | 321 to 522 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,506 | 336 to 436 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 34,291 | 475 to 440 | fails: 3, 4 |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 10,962 | 58 to 341 | passes |
| `--scene thin --nodes 5 --seconds 100 --seed 6001` | 41,253 | 587 to 396 | passes |
| `--scene twin --nodes 4 --seconds 100 --calm 0.5 --pace 4 --seed 4501` | 8,211 | 58 to 412 | passes |
| `--scene twin --faults pause --nodes 4 --seconds 150 --pace 4 --seed 6003` | 14,102 | 587 to 190 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 32,587 | 58 to 387 | fails: 3, 7 |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 32,078 | 58 to 386 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 58,981 | 58 to 476 | passes |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 9,695 | 412 to 321 | passes |
