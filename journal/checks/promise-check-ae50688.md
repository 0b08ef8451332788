# The promises, checked on ae50688

[`check.py`](../../tests/promises) made 1,423,671 calls on this commit, beside 571 faults: one round with every load and fault, and each of its 35 scenes once.
Of the 136 [promises](../../tests/promises/list.md), **22 are broken, 107 held, and 7 were not checked.** The checker broke 19, and [an aimed test](#what-the-aimed-tests-got) of a known issue the other 3.

The checker's runs lost no confirmed data, read no wrong byte, and cost no healthy node its mount. **One aimed test did lose synced data,** by a read into a mapping during a stall of the disk.
**One thing is worse than on `4eb8f01`:** a job that is killed in an append of over 256 segments leaves a part of it.

Of the 114 promises that [`a984afa`](promise-check-a984afa.md) had, 20 are broken where 25 were. B6, C3, C4, C5, C11, F8 and N1 now held. B2 and O1 are newly broken, and O1 asks for more than it did.
The wording of C12, D7 and X5 has changed too. D7 now leaves out a write that the disk refuses.

It all ran on Linux 7.3 with `fs.fuse.max_pages_limit` at 256, within 9 minutes, six rounds at a time on 8 cores beside `torture`. That is under a fifth of the last check's calls.

## What clients got

| | | Times | More |
|--:|---|--:|---|
| 1 | **New.** An append of over 256 segments leaves only its first requests in the file. | 13 | [appends in pieces](../decisions/appends-in-pieces.md) |
| 2 | **New.** `check-disk` passes, and `mkfs` formats, an array that refuses a session's name to other addresses. | 10 | [checking a SAN](../../docs/install.md#checking-a-san) |
| 3 | New, and fixed. A `read` that waited at the gate said `EPERM` as its node ended. It came 4 times on earlier builds. | 0 | [the read gate](../decisions/read-gate.md) |
| 4 | A `link` of a directory into a removed working directory said `EPERM`, where ext4 says `ENOENT`. Both are true. It came once, on `dce8672`, and was not traced. | 0 | |
| 5 | The offset after an `O_APPEND` write is not that write's end. | 1,534 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 6 | In a directory that another node moves, `getcwd` says `ENOENT`. Once, on a paused node, it gave the old path. | 23 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 7 | A killed client lives on for over 1.5 s. | 2 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 8 | `fchmod` through an old descriptor goes by the old owner on a silent or dead node, and is refused. | 18 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 9 | `flock` on a directory excludes nobody on another node. | 7 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 10 | An open FIFO that another node has removed cannot be changed. | 7 | [a file removed elsewhere](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 11 | A `rename` of one name of a file onto another is refused. | 7 | [two links](../bugs/a-rename-between-two-links-can-be-refused.md) |

**Row 1.** In `cut-appends`, 12 of 20 killed jobs left a part. A loop of the same kind gave 24 of 40 on `dce8672`, and 0 of 40 on `4eb8f01`, which wrote the rest from the caller's memory.
The other case was a call that was held up for 3.7 s and returned a short count. C16 allows that, but the judge charges C13 and B2 with any append that is not whole.
The packages' kernel setting should prevent both. No node has run under it.

**Row 2.** Both of the trial's logins come from one address, so it cannot see such a rule. The stand-in's `refuses_takeovers` is stricter on the loopback network, where the Rust test runs.

**Row 3.** The node took reads from the gate's queue while it had no lease, and the kernel fails a read whose file it cannot open for the node. With 500 reads waiting and a kill just after the node woke,
2 of 6 tries gave one `EPERM` on `dce8672`, and none of 24 on `b632d9c`.

**Row 7.** One waited for a page, which is the known issue. The other waited 2.2 s in the `close` of its exit, with no fault, on a node that 128 writers kept busy. That was not traced further.

## What the aimed tests got

The letters are those of the last report. C, E, F and G are the programs of `4eb8f01`, which have left the tree.

| | Test | Outcome |
|---|---|---|
| A | `read_during_a_stall.py` | **Synced data is lost:** after `msync` and `fsync`, 487,424 bytes were old. `read_into_mapping.c` lost none of 2,000 reads, and `read_from_another_mount.py` none. |
| B | SQLite in WAL mode, now the scene `databases` | No commit was lost. That is weak evidence, since `4eb8f01` passed one such round too. |
| C to G | `page_filled_without_lease.py`, `seek_as_its_node_is_killed.py busy`, `old_end_on_a_paused_node.py`, `recovery_behind_a_bystander.py`, `path_below_a_moved_directory.py` | Not seen. But C3 and C11 were broken last time by starved seekers, and only busy ones were tried here. |
| H | `killed_behind_another.py` | A killed job was still there after 3 s. |

Of the 13 cases of [`tests/known-bugs/run`](../../tests/known-bugs), A, H and `renamed_program.py` showed their bug, as on `b8ce34d`. A first try on this commit ran no case, for want of `docs/` in its copy of the tree.

## Torture

    allmend torture --nodes 16 --duration 5m --races --corners --deep-paths --crowd --fine-print --controllers 2

| Build | Seed | Calls | Node failures | Longest recovery | Longest wait on untouched files | Outcome |
|---|--:|--:|--:|--:|--:|---|
| `c84c7ab` | 20270105 | 2,601,127 | 76 | 21.3 s | 0.14 s | passes |
| `b8ce34d` | 20270121 | 2,311,245 | 34 | 19.3 s | 0.36 s | passes |
| `ae50688` | 20270105 | 2,475,367 | 59 | 20.5 s | 0.30 s | passes |

## The checker's own mistakes

- The judge charged a lost write to a mount that had not begun. Its client had read the clock 13 ms after the node was killed. It now takes the last mount that had begun, and the same record passes.
- A pid came round within one round, and its second owner wrote over the first one's record. Records are now named by the time.
- The new scene `wrong-disk` at first demanded that a refused `mkfs` change no byte. It changes 45 at the start of the disk, and the volume stays sound. Only `check-disk` promises that.
- `confirmed` twice had too little time for its seven cases, and was given more.

## Broken

The observations and violations are the checker's.

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B1 | 95,376 | 0 | A |
| B2 | 268,024 | 1 | 1 |
| B9 | 919,339 | 10 | 8, A |
| B10 | 68,907 | 10 | 8 |
| C7 | 35,013 | 0 | A |
| C9 | 343,388 | 1 | 6 |
| C10 | 124,404 | 10 | 8 |
| C13 | 45,455 | 1,535 | 1, 5 |
| C16 | 26 | 12 | 1 |
| D3 | 7,895 | 0 | A |
| F1 | 1,383,836 | 29 | 6, 10 |
| F2 | 21,922 | 10 | 8 |
| F3 | 76,045 | 8 | 8 |
| F5 | 24,663 | 8 | 8 |
| F7 | 2,139 | 14 | 1, 7, H |
| N3 | 9,124 | 7 | 10 |
| N4 | 13,984 | 23 | 6 |
| N6 | 15,032 | 7 | 9 |
| N9 | 7,174 | 7 | 11 |
| X3 | 77,344 | 10 | 8 |
| O1 | 35 | 5 | 2 |
| O11 | 45 | 5 | 2 |

## Held, with the number of observations

**B3** 184,245; **B4** 108; **B5** 107,279; **B6** 226; **B7** 1,381,730; **B8** 36; **B11** 811; **B12** 20,637; **B13** 8,315; **C1** 19,640; **C2** 214,646; **C3** 40,787; **C4** 105,257; **C5** 52,783; **C6** 4,940; **C8** 300,892; **C11** 225,247; **C12** 1,127; **C14** 2,491; **C15** 35,947; **C17** 9; **D1** 32,854; **D2** 68,101; **D4** 2; **D5** 68,753; **D6** 86,239; **D7** 132,429; **D8** 7; **D9** 7; **D10** 2,910; **D11** 12; **D12** 5; **D13** 9; **A1** 134,603; **A2** 191,193; **A3** 455; **A4** 36; **A5** 72; **F4** 571; **F6** 585; **F8** 349,862; **F9** 78,266; **F10** 2; **F11** 4; **F12** 2; **F13** 15; **F14** 15; **F15** 15; **P1** 10; **P2** 12; **P3** 9; **P4** 106; **P5** 41; **P6** 1,075; **P7** 2; **P8** 2; **P9** 4; **P10** 2; **P11** 67,092; **P12** 132,758; **P13** 6; **P14** 50; **P15** 10; **P17** 1,011; **P18** 13; **P19** 2,027; **N1** 300,892; **N2** 8,861; **N5** 7; **N7** 10; **N8** 6,948; **N10** 6; **N11** 16; **N12** 9; **S1** 8,283; **S2** 7,547; **S3** 2,185; **S4** 3; **S5** 2; **S6** 2; **X1** 82; **X2** 7; **X4** 7; **X5** 10; **X6** 2; **X7** 40; **X8** 3; **X9** 7; **X10** 12; **X11** 15; **K1** 30; **K2** 1; **K3** 1,192; **K4** 1,192; **K5** 11; **K6** 15; **O2** 2; **O3** 15; **O4** 2; **O6** 9; **O7** 50; **O10** 6; **O12** 10; **T1** 56; **T2** 56; **T3** 28; **T4** 2.

That is only as far as the checker reaches, and a small count is a spot check. What [the last report](promise-check-a984afa.md#held-with-the-number-of-observations) tried only in part is still so.
C12 was tried only with aligned buffers, D11 only with a stopped disk, and P17 and P18 only on the stand-in. The [known issues](../../docs/known-issues.md) break more of these, in ways that were not tried here.

## Not checked

B14, P16, P20, P21, O5, O8, O9. Nor was there a run on an idle machine, on more than 16 nodes or on another kernel. The checker was not run against planted bugs again.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's start and end. "Calls" leaves out those of `model.py`, `twin.py` and `stepped.py`.
`upgrade` and `features` began with `4eb8f01`.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 62,600 | 175 to 171 | fails: 5 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 64,743 | 171 to 123 | fails: 5 |
| `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 25,725 | 162 to 148 | passes |
| `--scene confirmed --nodes 4 --seconds 240 --calm 0.2 --pace 4 --seed 5200` | 17,734 | 14 to 147 | fails: 7 |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 136,661 | 123 to 79 | fails: 5 |
| `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 8,181 | 147 to 161 | passes |
| `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 5,059 | 138 to 162 | fails: 1 |
| `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,548 | 169 to 121 | passes |
| `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 97,764 | 14 to 169 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 43,932 | 150 to 165 | fails: 9, 10, 11 |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 20,802 | 165 to 132 | passes |
| `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 6,722 | 148 to 171 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 9,039 | 123 to 89 | passes |
| `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 5,816 | 121 to 150 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 18,820 | 171 to 123 | passes |
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 259,960 | 14 to 138 | fails: 1, 5, 6, 8 |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 6,076 | 14 to 170 | passes |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 60,065 | 185 to 132 | fails: 5 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 106,755 | 146 to 92 | fails: 5 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 56,586 | 172 to 171 | fails: 5 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 43,010 | 132 to 85 | passes |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 6,065 | 94 to 60 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 18,541 | 171 to 94 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,824 | 92 to 58 | passes |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,638 | 89 to 58 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,664 | 85 to 58 | passes |
| `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 27,837 | 14 to 162 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 57,421 | 162 to 175 | fails: 5, 6 |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 13,319 | 161 to 146 | passes |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 6,023 | 147 to 185 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 57,865 | 188 to 172 | fails: 5, 7, 8 |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 54,028 | 170 to 123 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 79,477 | 14 to 126 | passes |
| `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 6,578 | 126 to 147 | passes |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 12,065 | 132 to 85 | passes |
| `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,728 | 123 to 188 | fails: 2 |

### On earlier builds

These are in none of the counts above. `4f8b976`+ had a trial of row 3's fix. `cut-appends` killed no jobs yet when it ran on `4eb8f01`.

| Build | Arguments of `check.py` | Calls | Load | Outcome |
|---|---|--:|--:|---|
| `4eb8f01` | `--scene confirmed --nodes 4 --seconds 70 --calm 0.2 --pace 4 --seed 5200` | 7,518 | 48 to 99 | fails, as it should: D7, C17, N12 |
| `4eb8f01` | `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 5,063 | 153 to 214 | passes |
| `4eb8f01` | `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,742 | 99 to 153 | passes |
| `4eb8f01` | `--scene silent --nodes 4 --seconds 100 --calm 0.2 --pace 4 --seed 5200` | 24,447 | 48 to 155 | fails, as it should: F13, F14 |
| `dce8672` | `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 137,811 | 150 to 112 | fails: 5, 7 |
| `dce8672` | `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 136,665 | 122 to 112 | fails: 5 |
| `dce8672` | `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 193,793 | 83 to 67 | fails: 5 |
| `dce8672` | `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 13,445 | 214 to 141 | passes |
| `dce8672` | `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 77,650 | 138 to 150 | fails: 9, 10, 11 |
| `dce8672` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 29,237 | 132 to 113 | passes |
| `dce8672` | `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 7,427 | 194 to 128 | passes |
| `dce8672` | `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,635 | 83 to 69 | passes |
| `dce8672` | `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 26,103 | 114 to 100 | passes |
| `dce8672` | `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 360,288 | 50 to 138 | fails: 3, 5, 6, 8 |
| `dce8672` | `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,258 | 50 to 117 | fails: the judge's mistake, above |
| `dce8672` | `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 93,219 | 112 to 130 | fails: 5 |
| `dce8672` | `--scene operator --nodes 5 --seconds 40 --seed 1000` | 156,221 | 130 to 83 | fails: 5 |
| `dce8672` | `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 137,834 | 141 to 122 | fails: 5 |
| `dce8672` | `--scene refused --nodes 5 --seconds 40 --seed 1000` | 49,836 | 112 to 80 | passes |
| `dce8672` | `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,978 | 80 to 68 | passes |
| `dce8672` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 21,096 | 113 to 83 | passes |
| `dce8672` | `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,772 | 72 to 65 | passes |
| `dce8672` | `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,709 | 69 to 70 | passes |
| `dce8672` | `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,633 | 68 to 72 | passes |
| `dce8672` | `--scene slow --nodes 5 --seconds 40 --seed 1000` | 136,471 | 126 to 214 | fails: 5, 6, 7 |
| `dce8672` | `--scene thin --nodes 5 --seconds 40 --seed 1000` | 20,732 | 128 to 114 | passes |
| `dce8672` | `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 6,455 | 206 to 132 | fails: 4 |
| `dce8672` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 80,661 | 117 to 206 | fails: 1, 5, 8 |
| `dce8672` | `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 55,883 | 50 to 126 | passes |
| `dce8672` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 100,063 | 50 to 194 | passes |
| `dce8672` | `--scene whole --nodes 5 --seconds 40 --seed 1000` | 15,322 | 100 to 72 | passes |
| `4f8b976`+ | `--scene confirmed --nodes 4 --seconds 70 --calm 0.2 --pace 4 --seed 5200` | 8,197 | 72 to 111 | not set: the time did not last for every case |
| `4f8b976`+ | `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 4,958 | 108 to 110 | fails: 1 |
| `4f8b976`+ | `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,855 | 72 to 108 | passes |
| `4f8b976`+ | `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 159,851 | 72 to 160 | passes |
| `4f8b976`+ | `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 6,068 | 110 to 102 | passes |
| `4f8b976`+ | `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 0 | 72 to 86 | no verdict: the pid, above |
| `4f8b976`+ | `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 7,129 | 111 to 121 | passes |
| `4f8b976`+ | `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 85 | 160 to 160 | not set: the scene looked for the wrong files |
| `c84c7ab` | `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 13,376 | 63 to 46 | fails, as it must before `sector-bypass`: no recovery |
| `c84c7ab` | `--scene confirmed --nodes 4 --seconds 110 --calm 0.2 --pace 4 --seed 5200` | 10,269 | 98 to 44 | passes |
| `c84c7ab` | `--nodes 4 --seconds 120 --seed 7100 --calm 0.4` | 187,586 | 40 to 172 | fails: 3, 5, 6, 7 |
| `c84c7ab` | `--nodes 8 --seconds 120 --seed 7200` | 295,424 | 40 to 167 | fails: 5, 6, 7 |
| `c84c7ab` | `--nodes 4 --seconds 120 --calm 0.3 --jobs saves --faults disk-cut --seed 5100` | 81,607 | 40 to 177 | fails: 7 |
| `c84c7ab` | `--nodes 4 --seconds 120 --calm 0.3 --jobs saves --faults kill,kill,restart --seed 5000` | 110,644 | 40 to 172 | passes |
| `c84c7ab` | `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 27,452 | 75 to 89 | passes |
| `c84c7ab` | `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 0 | 75 to 75 | no verdict: row 2 formatted the scene's volume |
| `c84c7ab` | `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,888 | 80 to 98 | fails: 2 |
| `b8ce34d` | `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 51,762 | 199 to 192 | fails: 5 |
| `b8ce34d` | `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 61,838 | 174 to 151 | fails: 5 |
| `b8ce34d` | `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 34,983 | 63 to 61 | fails: 7 |
| `b8ce34d` | `--scene confirmed --nodes 4 --seconds 110 --calm 0.2 --pace 4 --seed 5200` | 10,508 | 102 to 206 | not set: the time did not last for every case |
| `b8ce34d` | `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 97,696 | 151 to 109 | fails: 5 |
| `b8ce34d` | `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 7,894 | 224 to 202 | passes |
| `b8ce34d` | `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 4,449 | 206 to 170 | fails: 1 |
| `b8ce34d` | `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,061 | 206 to 160 | passes |
| `b8ce34d` | `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 79,194 | 102 to 206 | passes |
| `b8ce34d` | `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 30,623 | 218 to 171 | fails: 9, 10, 11 |
| `b8ce34d` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 21,658 | 171 to 161 | passes |
| `b8ce34d` | `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 6,355 | 199 to 170 | passes |
| `b8ce34d` | `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,096 | 144 to 120 | passes |
| `b8ce34d` | `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 5,609 | 160 to 211 | passes |
| `b8ce34d` | `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 19,847 | 171 to 144 | passes |
| `b8ce34d` | `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 217,489 | 102 to 160 | fails: 1, 3, 5, 6, 8 |
| `b8ce34d` | `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 6,710 | 102 to 226 | passes |
| `b8ce34d` | `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 66,619 | 192 to 152 | fails: 5 |
| `b8ce34d` | `--scene operator --nodes 5 --seconds 40 --seed 1000` | 66,774 | 169 to 134 | fails: 5 |
| `b8ce34d` | `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 47,180 | 175 to 171 | fails: 5 |
| `b8ce34d` | `--scene refused --nodes 5 --seconds 40 --seed 1000` | 31,536 | 161 to 124 | passes |
| `b8ce34d` | `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 6,161 | 134 to 88 | passes |
| `b8ce34d` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 18,648 | 170 to 120 | passes |
| `b8ce34d` | `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,689 | 124 to 84 | passes |
| `b8ce34d` | `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,688 | 120 to 84 | passes |
| `b8ce34d` | `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,700 | 120 to 80 | passes |
| `b8ce34d` | `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 25,322 | 102 to 224 | passes |
| `b8ce34d` | `--scene slow --nodes 5 --seconds 40 --seed 1000` | 51,365 | 225 to 199 | fails: 5, 6, 7 |
| `b8ce34d` | `--scene thin --nodes 5 --seconds 40 --seed 1000` | 13,495 | 202 to 169 | passes |
| `b8ce34d` | `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 5,858 | 211 to 174 | passes |
| `b8ce34d` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 51,709 | 198 to 175 | fails: 1, 5, 8 |
| `b8ce34d` | `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 43,806 | 226 to 225 | passes |
| `b8ce34d` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 78,374 | 102 to 198 | passes |
| `b8ce34d` | `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 6,490 | 170 to 199 | passes |
| `b8ce34d` | `--scene whole --nodes 5 --seconds 40 --seed 1000` | 10,143 | 152 to 120 | fails: 7 |
| `b8ce34d` | `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,872 | 160 to 218 | fails: 2 |
| `b632d9c` | `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 9,788 | 97 to 93 | passes |
| `b632d9c` | `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,730 | 42 to 97 | passes |
| `b632d9c` | `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 413,488 | 42 to 73 | fails: 1, 5, 6, 7, 8 |
| `b632d9c` | `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,210 | 42 to 108 | passes |
| `b632d9c` | `--nodes 4 --seconds 120 --seed 7100 --calm 0.4` | 312,512 | 42 to 73 | fails: 5, 6 |
| `b632d9c` | `--nodes 4 --seconds 120 --calm 0.3 --jobs saves --faults kill,kill,restart --seed 5000` | 175,795 | 42 to 79 | passes |
