# The promises, checked on e2fdc14

[`check.py`](../../tests/promises) made 8,552,408 calls on this commit, beside 1,832 faults. Of those calls, 5,491,996 were by the checker as it was on `548bb41`, in 19 rounds with every load and fault on 4 to 8 nodes.
The rest were by the present one, with every scene, of which ten are new. Of the 114 [promises](../../tests/promises/list.md), **15 are broken, 95 held, and 4 were not checked.**
On [`ae9e43d`](promise-check-ae9e43d.md) it was 15, 80 and 19.

These runs lost no confirmed data, read no wrong byte, and cost no healthy node its mount. One [old reproducer](#the-reproducers-of-548bb41) still loses data, and **aimed tests of the same commit [break promises that held here](#held-with-the-number-of-observations).**
All of it ran on Linux 7.3, on 32 cores with a load average of 37 to 625. There was no run on an idle machine, and none of `allmend torture`. The first check made more calls, 10.9 million.

## What clients got

| | | Times | Its known issue |
|--:|---|--:|---|
| 1 | **New.** Some seconds after an open directory has been removed, on any node, `fchmod`, `fchown`, `futimens` and the calls on extended attributes say `ESTALE`. So they do for an open FIFO that another node has removed. | 18 | None |
| 2 | **New.** After another node has cleared a directory's sticky bit, `fsetxattr` through an old descriptor still says `EPERM`, until an `fstat`. | 9 | None |
| 3 | **New.** `chown` to the user -1 and the group -1 leaves a program's set-ID bits. | 10 | None |
| 4 | **New.** A `rename` of one name of a file onto another says `EPERM` or `EACCES` if the directory forbids changes. It should do nothing, and succeed. | 9 | None |
| 5 | The offset after an `O_APPEND` write is not that write's end. | 8,477 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 6 | In a working directory that another node moves, `getcwd` says `ENOENT`. | 125 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 7 | A killed client lives on for seconds during a fault. | 40 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 8 | `fchmod` through an old descriptor is refused to a file's new owner on a node that is silent or dead. A dead mount says `EPERM` for it, not `ENOTCONN`. | 80 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 9 | `flock` on a directory excludes nobody on another node. | 18 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 10 | A read by AIO or io_uring finds a log's old end on a node that is paused and fenced. | 170 | [the old end](../bugs/pages-stay-behind-a-busy-one.md) |
| 11 | A `splice` that is under way as its node ends stops at a page. | 2 | None |
| 12 | The old checker says that a log ends early by a mapping. | 1,794 | None: [it takes a dead mount's `SIGBUS` for an end](promise-check-d7d919c.md#row-9-is-the-checkers-mistake) |
| 13 | In a removed directory, a call says `ENOENT` where ext4 says `EACCES`, or the reverse. | | None: POSIX allows either where both are true |

Rows 1 to 4 were found by the new scene `twin`, which compares every answer with that of ext4. Each needs no fault and no race, and now has a script in `trials.py`, which failed 9 times of 9 and passes on ext4. The causes are by reading:

1. Nothing keeps a removed directory (`keep_while_used`, in `fuse/src/calls/removed.rs`), and only `GETATTR` and the read of an ACL fall back on what was last known.
2. `xattr_permission` looks at the sticky bit before the kernel asks for attributes, and only a new owner is pushed into other kernels (`fs/src/given_away.rs`). A bit that is newly *set* is obeyed.
3. The kernel leaves the clearing of those bits to the node, and this call's request names no owner.
4. Each name has an inode of its own in the kernel, so `vfs_rename` does not see that the two are one file.

Row 7 now has a cause. The checker takes the stack of a client that outlives its kill, and all nine that it caught were waiting in the kernel, for a file's lock or for a page's.

In row 11 both transfers ended exactly at a page, and the mount answered no later read. That is a short transfer before an error, which POSIX allows and the judge does not, so it is counted.

Rows 12 and 13 are in none of the counts below. All of row 12 were on a node that had been struck fatally, and whose mount answered no later read. The present checker, which tells a failure from an end, saw none.

## What has changed since ae9e43d

- No seek found 2^62 on a node that was leaving, so C3 and C11 held. The loads that aimed at that, and at `FIONREAD`, were not run again.
- N3 and N9 are newly broken, by rows 1, 3 and 4. No earlier check made those calls.
- Fifteen more promises were reached: A3, P6, S4, X1, X5, X7, X8, X10, K4, K5, O6, O7, T1, T2 and T3.

## The new scenes

[Their README](../../tests/promises/README.md#scenes) says what each does. Only `model` has been run against a build with its bugs: on `548bb41` it got 26 wrong answers, and 4 files that no crash may leave.

| Scene | Outcome |
|---|---|
| `model`, `cramped`, `held-writes` | Every read was right. 1,980 times a node died with unconfirmed writes to a file, and each time it was as a crash may leave it. |
| `twin` | Rows 1 to 4, in 306,308 calls by its drafts and one run in its present form. |
| `sectors` | No sector was torn, no count taken twice, no flushed write lost, and no write landed after a preemption or a new login. The disk was killed, and its host never lost power. |
| `repairs` | Repairs that were killed, or read garbled bytes, lost no sound file, and made none of a user's copy of an inode. |
| `salvage` | 29 salvages undid nothing that another node had written later. |
| `secrets` | No key or secret was printed, and unknown flags were treated as the table says. |
| `limits` | Both limits were where the documents put them, and other calls went on. |
| `upgrade` | Five nodes went from `548bb41` to this commit one at a time, under load and faults. That load runs no program and changes no owner. |

## Broken

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B9 | 5,501,437 | 205 | 8, 10, 11 |
| B10 | 579,046 | 205 | 8, 10, 11 |
| C4 | 536,920 | 172 | 10, 11 |
| C10 | 894,034 | 43 | 2, 3, 8 |
| C13 | 374,244 | 8,477 | 5 |
| F1 | 8,296,704 | 143 | 1, 6 |
| F2 | 263,645 | 205 | 8, 10, 11 |
| F3 | 462,349 | 47 | 8 |
| F5 | 127,715 | 47 | 8 |
| F7 | 7,009 | 40 | 7 |
| N3 | 39,579 | 9 | 1 |
| N4 | 354,315 | 134 | 1, 6 |
| N6 | 72,906 | 18 | 9 |
| N9 | 14,177 | 28 | 1, 3, 4 |
| X3 | 480,043 | 42 | 2, 8 |

## Held, with the number of observations

**B1** 575,562; **B2** 1,006,707; **B3** 1,343,199; **B4** 198; **B5** 465,349; **B6** 746; **B7** 8,287,892; **B8** 141; **B11** 2,366; **B12** 30,828; **B13** 12,079; **C1** 158,889; **C2** 1,358,432; **C3** 298,048; **C5** 336,828; **C6** 5,973; **C7** 559,565; **C8** 1,415,816; **C9** 1,791,350; **C11** 1,933,553; **C12** 1,550; **C14** 12,344; **C15** 210,009; **D1** 144,881; **D2** 350,169; **D3** 30,786; **D4** 3; **D5** 491,127; **D6** 405,220; **D7** 274,530; **D8** 6; **D9** 7; **D10** 43,416; **A1** 289,352; **A2** 1,379,001; **A3** 1,980; **A4** 66; **A5** 132; **F4** 1,832; **F6** 1,620; **F8** 1,614,069; **F9** 490,497; **F10** 3; **F11** 5; **F12** 2; **P1** 72; **P2** 82; **P3** 79; **P4** 326; **P5** 133; **P6** 6,805; **P7** 3; **P8** 2; **P9** 8; **P10** 2; **P11** 78,463; **P12** 77,948; **P13** 8; **N1** 1,415,816; **N2** 56,527; **N5** 18; **N7** 26; **N8** 35,802; **N10** 6; **S1** 15,623; **S2** 16,117; **S3** 2,872; **S4** 8; **S5** 2; **S6** 2; **X1** 199; **X2** 18; **X4** 18; **X5** 19; **X6** 3; **X7** 96; **X8** 8; **X9** 18; **X10** 42; **K1** 30; **K2** 1; **K3** 4,160; **K4** 4,172; **K5** 29; **K6** 15; **O1** 15; **O2** 3; **O3** 15; **O4** 2; **O6** 5; **O7** 101; **T1** 92; **T2** 92; **T3** 46; **T4** 3.

That is only as far as the checker reaches, and a count of one or two is a spot check. D8, D9, F10, S6, O2, O4 and T4 were tried only in part, [as before](promise-check-d7d919c.md).
So were X5 (not a user's mount), X8 (only the limit on locks), X10 (only `fsck`, on flipped bits), O6 (no node without a common protocol) and T2.
The [known issues](../../docs/known-issues.md) break at least these of them, in ways that the checker does not try, or too rarely for it. **They are bugs all the same.**

| Promises | By |
|---|---|
| B1, C7, D3 | A read into a mapping from another file system; `RWF_APPEND` by a caller that cannot be traced; a store beside a punch; the bare directory after a leave |
| B6, B7 | A fencer's death on an array that refuses resets; a node that is killed with its watchdog; a full thin disk that cannot flush |
| B8, P6 | A write that is on its way when the array drops the reservation; a write that LIO holds |
| C3, C5, C11 | A killed extension; pages that stay after `umount -f`; a writer who wakes unseen |
| C8, C9, N1 | A `rename` that the kernel refuses by two lookups; `getcwd` on a paused node |
| C12 | A `writev` of over 256 segments |
| F9, F10 | A walk or a listing that waits for a silent owner; three dead keepers; a write that waits for a silent reader |

Independent testers, who aimed at this same commit, report these. None was a known issue, and none was repeated for this check.

| Promises | By |
|---|---|
| B1, C7, D2, D3 | Reads into a mapping by a 32-bit program or a ring, and `process_vm_writev`; `RWF_APPEND` by a 32-bit program; the close of an io_uring's direct descriptor; space set aside past the size, in a crash |
| B1, B4, O1 | A mounted copy of a live disk; a disk that is put back under a mounted node; a `mkfs` that is late |
| B7, P4, S1, S2, F6, K3 | A full thin disk, beside overwrites, a deletion on another node, a low `--unmap-rate` or a repair |
| B7, O6 | In an upgrade, a `chown` or the open of a script that asks an older node |
| D6, A2 | A mapped file that waits for a silent node; a store past the end |
| F4, S6 | `grow` beside nodes with long timeouts |
| P11, P13 | Certain sectors that cannot be written |
| S2, S4 | `rm` beside a paused reader |

## Not checked

B14, O5, O8, O9.

## The reproducers of 548bb41

All 87 cases ran, at a load of 37 to 409, and 85 did not see their bug. `read_into_mapping.c` did, in its case with a source on another file system: **that loses synced data,** against B1, C7 and D3, and is a known issue.
`killed_job_hangs.py` gave no verdict, as before.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's start and end. "Old" is the checker as it was on `548bb41`. A "draft" is a run of `twin` before its last
change, or of a scene with a mistake in it, and is in none of the counts of promises. "Calls" leaves out those of `model.py` and `twin.py`.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 84,265 | 37 to 221 | fails: 5, 11 |
| `--scene model --nodes 4 --seconds 40 --calm 0.5 --seed 4000` | 9,502 | 247 to 251 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 21,338 | 221 to 211 | passes |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 30,901 | 211 to 355 | passes |
| `--scene repairs --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 4000` (draft) |  | 341 to 338 | no verdict: a mistake in the new scene |
| `--scene salvage --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 4000` (draft) |  | 341 to 338 | no verdict: a mistake in the new scene |
| `--scene sectors --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 4000` | 4,715 | 341 to 358 | passes |
| `--scene secrets --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 4000` (draft) |  | 358 to 374 | no verdict: a mistake in the new scene |
| `--scene limits --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 4000` | 7,224 | 358 to 385 | passes |
| `--scene secrets --nodes 4 --seconds 40 --calm 0.1 --pace 4 --seed 4000` (draft) | 6,308 | 444 to 479 | no verdict: a mistake in the new scene |
| `--scene salvage --nodes 4 --seconds 40 --calm 0.1 --pace 4 --seed 4000` | 6,526 | 444 to 546 | passes |
| `--scene repairs --nodes 4 --seconds 40 --calm 0.1 --pace 4 --seed 4000` | 6,850 | 444 to 546 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 109,298 | 355 to 475 | passes |
| `--scene model --nodes 4 --seconds 120 --rounds 2 --calm 0.3 --seed 4001 --faults kill,kill,kill,restart,long-pause,two,pause` | 46,485 | 230 to 402 | passes |
| `--nodes 6 --seconds 120 --rounds 3 --seed 2000` (old) | 1,014,554 | 37 to 394 | fails: 5, 6, 7, 12 |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 25,183 | 475 to 394 | passes |
| `--scene secrets --nodes 4 --seconds 15 --calm 0.1 --pace 4 --seed 4000` | 4,203 | 401 to 379 | passes |
| `--scene twin --faults '' --nodes 4 --seconds 40 --pace 4 --seed 4000` (draft) | 6,562 | 401 to 368 | no verdict: a mistake in the new scene |
| `--scene fine-print --nodes 5 --seconds 40 --seed 1000` | 46,313 | 394 to 366 | fails: 9 |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 14,090 | 366 to 413 | passes |
| `--scene twin --faults '' --nodes 4 --seconds 40 --pace 4 --seed 4000` (draft) | 6,290 | 367 to 411 | fails: 1, 13, and a time that `fallocate` did not move |
| `--scene held-writes --nodes 4 --seconds 100 --calm 0.3 --seed 4010` | 19,591 | 402 to 404 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 112,029 | 413 to 413 | fails: 5, 6 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 83,682 | 413 to 422 | fails: 5 |
| `--scene twin --nodes 4 --seconds 80 --pace 4 --seed 4001` (draft) | 8,892 | 413 to 361 | fails: 1, 13 |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 79,300 | 422 to 361 | fails: 5 |
| `--nodes 6 --seconds 120 --rounds 2 --seed 1030 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 624,603 | 394 to 329 | fails: 5, 6, 7, 8 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 41,104 | 361 to 352 | passes |
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 79,005 | 352 to 390 | fails: 5, 7, 11 |
| `--scene model --faults '' --nodes 4 --seconds 60 --pace 4 --seed 4100` | 7,299 | 357 to 390 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 6,698 | 357 to 394 | passes |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 77,104 | 390 to 429 | fails: 5 |
| `--scene secrets --nodes 4 --seconds 15 --calm 0.1 --pace 4 --seed 4000` | 4,172 | 424 to 435 | passes |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 80,195 | 429 to 441 | fails: 5 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 85,680 | 441 to 507 | fails: 5 |
| `--nodes 5 --seconds 100 --calm 0.3 --client-kills 8 --faults disk-stall,pause,disk-cut,long-pause,cut --seed 4200` | 206,301 | 424 to 476 | fails: 5, 6, 7 |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 24,739 | 507 to 402 | passes |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 67,423 | 448 to 394 | passes |
| `--nodes 8 --seconds 140 --rounds 3 --seed 2100` (old) | 968,656 | 329 to 560 | fails: 5, 6, 7, 12 |
| `--scene cramped --nodes 4 --seconds 120 --calm 0.4 --seed 4400` | 19,481 | 377 to 624 | passes |
| `--scene twin --faults '' --nodes 4 --seconds 120 --pace 4 --seed 4401` (draft) | 12,753 | 377 to 599 | fails: 1, 2, 3, 4, 13 |
| `--scene model --nodes 5 --seconds 150 --rounds 3 --calm 0.3 --pace 4 --seed 4110` | 44,386 | 389 to 527 | passes |
| `--scene twin --faults '' --nodes 4 --seconds 100 --pace 6 --seed 4402` (draft, with more sticky directories) | 9,186 | 550 to 618 | fails: 1 |
| `--scene held-writes --nodes 4 --seconds 150 --calm 0.3 --pace 4 --seed 4120` | 13,417 | 527 to 521 | passes |
| `--nodes 4 --seconds 120 --rounds 3 --seed 2200 --calm 0.4` (old) | 722,921 | 560 to 369 | fails: 5, 6, 7, 12 |
| `--scene twin --faults '' --nodes 4 --seconds 200 --pace 8 --seed 4403` (draft, with more sticky directories) | 13,916 | 497 to 371 | fails: 1, 2, 4, 13 |
| `--scene twin --nodes 4 --seconds 150 --rounds 2 --calm 0.5 --pace 4 --seed 4130` (draft) | 26,053 | 521 to 367 | fails: 1, 3, 13 |
| `--scene fine-print --nodes 5 --seconds 60 --seed 4500` | 57,024 | 364 to 412 | fails: 1, 2, 3, 4, 9 |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,699 | 412 to 427 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,107 | 427 to 401 | passes |
| `--scene twin --nodes 4 --seconds 150 --calm 0.5 --pace 4 --seed 4500` (draft) | 12,621 | 364 to 388 | fails: 1, 3 |
| `--nodes 6 --seconds 120 --rounds 3 --seed 2300` (old) | 737,125 | 369 to 420 | fails: 5, 6, 7, 12 |
| `--scene twin --nodes 4 --seconds 150 --calm 0.5 --pace 4 --seed 4501` | 12,377 | 401 to 324 | fails: 3 |
| `--scene repairs --nodes 4 --seconds 45 --calm 0.1 --pace 4 --seed 4500` | 6,479 | 324 to 383 | passes |
| `--nodes 5 --seconds 120 --rounds 4 --seed 2400` (old) | 1,016,433 | 367 to 373 | fails: 5, 6, 7, 12 |
| `--scene salvage --nodes 4 --seconds 45 --calm 0.1 --pace 4 --seed 4500` | 6,710 | 383 to 384 | passes |
| `--scene secrets --nodes 4 --seconds 45 --calm 0.1 --pace 4 --seed 4500` | 6,945 | 384 to 358 | passes |
| `--nodes 6 --seconds 120 --rounds 3 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 863,969 | 401 to 286 | fails: 5, 6, 7, 8, 10 |
| `--nodes 6 --seconds 120 --rounds 3 --seed 2500` (old) | 1,032,307 | 373 to 314 | fails: 5, 6, 7, 12 |
