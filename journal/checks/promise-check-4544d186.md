# The promises, checked on 4544d186

[`check.py`](../../tests/promises) made 2,608,049 calls beside 1,234 faults, in 60 rounds. Every scene but `confirmed` ran.
Of the 169 [promises](../../tests/promises/list.md), **34 are broken, 113 held, and 22 were not checked.**

- **The two hangs under `--rejoin` did not come again,** in 9 rounds with 156 upgrades. So B7 and R6 now hold. D7 and D11 had been charged with what was probably such a hang: D7 held for a directory's `fsync`, and `sync` was not tried.
- The other 27 that [`b1045b87`](promise-check-b1045b87.md) broke are still broken. R1 is now charged only with a killed client that lived on.
- **Seven more are broken.** D14, N13 and N21 are new promises. F20 had not been checked. C2, A2 and N8 are charged with the one byte of row 2, since the judge charges any wrong read to all three.
- No round lost confirmed data, and no sound block failed its checksum. No `EEXIST` was missed, and no rename was lost or doubled. **Aimed tests still lose synced data,** by a read into a mapping.
- Two bugs were [found and fixed](#found-and-fixed) on the way.

It all ran on Linux 7.3, four or five rounds at a time on 4 or 8 cores, which other work shared. The machine's load was 60 to 310.

## What clients got

| | | Times | More |
|--:|---|--:|---|
| 1 | **New.** On a mount that is dead or leaving, the handle of a file that exists says `ESTALE`. | 435 | [forced by the kernel](../bugs/a-dead-mount-calls-handles-stale.md) |
| 2 | **New.** One wrong byte is read from a disk that garbles reads, 5 s after a crash of all nodes. | 1 | below |
| 3 | Over 1% of the jobs that meet a takeover are barred. Counted by rounds. | 5 | below |
| 4 | A `sendfile` that was under way as its node died returns only its first part, up to a page's end. | 1 | [the last report](promise-check-b1045b87.md) |
| 5 | An append of over 256 segments leaves only its first requests in the file. | 15 | [appends in pieces](../decisions/appends-in-pieces.md) |
| 6 | `check-disk` passes, and `mkfs` formats, an array that refuses a session's name to other addresses. | 10 | [an earlier report](promise-check-ae50688.md) |
| 7 | The offset after an `O_APPEND` write is not that write's end. | 1,964 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 8 | In a directory that another node moves, `getcwd` says `ENOENT`, or gives the old path. | 31 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 9 | A killed client lives on for over 1.5 s. | 6 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 10 | `fchmod` through an old descriptor goes by the old owner on a silent or dead node, and is refused. | 29 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 11 | `flock` on a directory excludes nobody on another node. | 4 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 12 | An open FIFO that another node has removed cannot be changed. | 4 | [a file removed elsewhere](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 13 | A `rename` of one name of a file onto another is refused. | 4 | [two links](../bugs/a-rename-between-two-links-can-be-refused.md) |
| 14 | A read into a shared mapping says `EIO` after 6 s of waiting. The log says that its pages may be gone. | 1 | [copies](../../crates/fuse/README.md#copies-into-a-shared-mapping) |

"Times" counts violations, and one call can be two.

**Row 2.** The disk flipped a bit in one read of 500. The file was being overwritten when its nodes died, so its block's sum was probably *unknown*, and such a block is [read unchecked](../../crates/fs/README.md#after-a-crash).
The volume was gone by then, so that is not proven. Two things speak for it. A round with ten times the flips and no crashes read no wrong byte.
And `damage_after_a_crash.py` reads a flipped bit so 5 times in 5, and gets `EIO` 5 times in 5 if the file was closed first. It is now a known issue.

**Row 3.** Of the jobs without locks and stores, 90 of 1,192 were barred, or 8%. It was 9%. These clients change something tens or hundreds of times a second, on a starved machine.

## Found and fixed

| | What happened | How often | Now |
|---|---|---|---|
| a | [An open, replaced file was freed while its node was being taken over](../bugs/a-new-process-forgot-whom-it-spared-for.md) (F20, R4), because another node was upgraded just then. | Once; always in the simulator | Fixed for an upgrade. **A fresh mount still does it.** |
| b | [A fenced node that had no disk answered `statfs`](../bugs/a-fenced-node-answered-statfs.md) (F3). That made the checker take a lawful loss for a wrong file. | Once; 4 times in 4 when aimed at | Fixed. |

## Other tests

All are on `4544d186`.

| Test | Outcome |
|---|---|
| The 16 cases of [`tests/known-bugs/run`](../../tests/known-bugs) | Six show their bug. **A:** `read_during_a_stall.py`, and `read_into_mapping.c` from a local file. **H:** `killed_behind_another.py`. **S:** `damage_after_a_crash.py`. And `renamed_program.py`, and row 1's. |
| 42 programs for older bugs in bytes, names, flags and overlays | One shows: a direct read from a local file into a mapping was lost, once in 1,000 (A). One gives no verdict, as before. |

Two more are charged by hand. **U** is what is left of (a). **V** is [the `ESTALE` in an overlay](../bugs/an-overlay-was-contradicted.md) that a second reader found with parallel jobs; the checker's trial has one job, and passes.
That reader also found [three rights that the trash gave](trash-flags-and-overlays.md#rights-that-the-trash-gave), now fixed, which the scene `trash` had missed. So its count for O21 says little.

## The checker's own mistakes

- **x:** the judge took the deletions of the new load `series` for calls in a node's own directory, and so bounded their waits.
- The new loads ran on ext4 as a control. The first run failed, since `chattr` tried to clear ext4's own flags. In the second, of 65,423 calls, one `chattr +i` of a directory that had the flag said `EPERM`, which was not traced. No other answer was wrong.
  With two directories they failed in 24 ways, as they should. `handles` cannot fail so.
- `damage_after_a_crash.py` at first could not find the program, and gave no verdict.

## Broken

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B1 | 141,331 | 0 | A |
| B2 | 403,178 | 2 | 5 |
| B9 | 1,550,226 | 17 | 2, 4, 10, A |
| B10 | 131,836 | 291 | 1, 4, 10 |
| C2 | 405,410 | 1 | 2 |
| C4 | 200,873 | 1 | 4 |
| C7 | 74,905 | 0 | A |
| C9 | 541,486 | 2 | 8 |
| C10 | 200,531 | 15 | 10 |
| C13 | 62,374 | 1,966 | 5, 7 |
| C16 | 25 | 13 | 5 |
| D3 | 6,314 | 0 | A |
| D14 | 301 | 0 | S |
| A2 | 442,643 | 1 | 2 |
| F1 | 2,550,302 | 34 | 8, 12, 14 |
| F2 | 51,136 | 291 | 1, 4, 10 |
| F3 | 126,649 | 174 | 1, 10 |
| F5 | 37,001 | 174 | 1, 10 |
| F7 | 3,925 | 19 | 5, 9, H |
| F20 | 0 | 0 | U |
| R1 | 987 | 1 | 9 |
| R3 | 77,361 | 1 | 5 |
| R4 | 980,616 | 12 | 8, U |
| R8 | 5 | 5 | 3 |
| N3 | 11,751 | 4 | 12 |
| N4 | 28,926 | 31 | 8 |
| N6 | 22,293 | 4 | 11 |
| N8 | 13,828 | 1 | 2 |
| N9 | 6,896 | 4 | 13 |
| N13 | 22,162 | 275 | 1 |
| N21 | 4 | 0 | V |
| X3 | 119,734 | 15 | 10 |
| O1 | 34 | 5 | 6 |
| O11 | 45 | 5 | 6 |

## Held, with the number of observations

**B3** 428,815; **B4** 180; **B5** 140,025; **B6** 449; **B7** 2,548,117; **B8** 51; **B11** 1,246; **B12** 32,366; **B13** 11,191; **C1** 90,847; **C3** 70,002; **C5** 81,743; **C6** 6,234; **C8** 471,911; **C11** 656,730; **C12** 1,569; **C14** 2,413; **C15** 52,698; **D1** 43,719; **D2** 94,952; **D4** 3; **D5** 164,036; **D6** 118,409; **D7** 218,796; **D8** 6; **D9** 6; **D10** 8,709; **D15** 13,309; **D16** 28; **A1** 221,811; **A3** 583; **A4** 60; **A5** 120; **F4** 1,428; **F6** 868; **F8** 417,019; **F9** 132,214; **F10** 3; **F11** 5; **F12** 2; **F13** 19; **F14** 19; **F15** 19; **F17** 194; **R2** 557,672; **R5** 1,103; **R6** 156; **R7** 86,130; **P1** 39; **P2** 29; **P3** 41; **P4** 119; **P5** 65; **P6** 1,268; **P7** 3; **P8** 2; **P9** 8; **P10** 2; **P11** 66,025; **P12** 66,238; **P13** 8; **P14** 50; **P15** 10; **P17** 1,374; **P18** 7; **P19** 2,197; **N1** 415,744; **N2** 9,623; **N5** 4; **N7** 7; **N10** 6; **N11** 10; **N20** 18,354; **S1** 13,652; **S2** 12,261; **S3** 2,637; **S4** 3; **S5** 2; **S6** 2; **X1** 82; **X2** 4; **X4** 4; **X5** 10; **X6** 3; **X7** 40; **X8** 3; **X9** 4; **X10** 12; **X11** 15; **K1** 28; **K2** 1; **K3** 1,192; **K4** 1,192; **K5** 11; **K6** 14; **O2** 3; **O3** 14; **O4** 2; **O6** 9; **O7** 50; **O10** 6; **O12** 10; **O13** 56; **O14** 3,308; **O15** 48,671; **O16** 7; **O20** 258; **O21** 48; **O22** 2,874; **T1** 56; **T2** 56; **T3** 28; **T4** 3.

That is only as far as the checker reaches, and a small count is a spot check. A false `EIO` from any read would also have counted, under F1. O22 was not tried for expiry, nor D14 with lost or misplaced writes.
No counter was read to show how often the new loads met a convoy, a presumed absence or a prefetch.

## Not checked

B14, C17, D11, D12, D13, F16, F18, F19, F21, P16, P20, P21, P22, P23, N12, N14, X12, O5, O8, O9, O23, O24. `confirmed` would check five of them, and was left out because its `sync` reaches every mount of a machine that was in use.
Nor was there a run on an idle machine, on more than 6 nodes, on another kernel, or with `--export`.

## Every run

The numbers and letters under "Outcome" are those above. The load is the machine's average at the run's start and end. `upgrade` and `features` began with `4eb8f01`.

### On 4544d186

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 69,618 | 191 to 139 | fails: 5, 7, 8, 10, 14 |
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 115,562 | 86 to 218 | fails: 7 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 63,486 | 393 to 443 | fails: 7 |
| `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 33,914 | 218 to 318 | passes |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7302 --jobs convoys,claims` | 12,203 | 191 to 161 | fails: 9 |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 67,711 | 393 to 457 | fails: 7 |
| `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 9,756 | 200 to 209 | passes |
| `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 4,931 | 221 to 327 | fails: 5 |
| `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,550 | 334 to 255 | passes |
| `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 112,514 | 90 to 177 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 15,544 | 161 to 134 | fails: 11, 12, 13 |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 22,330 | 193 to 195 | passes |
| `--scene full-trash --nodes 5 --seconds 50 --seed 7202` | 10,197 | 191 to 159 | passes |
| `--scene garbled --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7400` | 6,287 | 68 to 95 | fails: 2 |
| `--scene garbled --nodes 4 --seconds 40 --calm 0.4 --pace 4 --seed 7402 --faults ,`, with ten times the flips | 5,938 | 91 to 100 | passes |
| `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 7,037 | 187 to 158 | passes |
| `--nodes 5 --seconds 50 --pace 0.1 --calm 1 --seed 7000 --jobs names,bursts,publish` | 18,552 | 221 to 193 | passes |
| `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6500` | 7,569 | 86 to 244 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,577 | 334 to 252 | passes |
| `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 6,274 | 438 to 385 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 23,620 | 75 to 218 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,196 | 95 to 86 | passes |
| `--nodes 4 --seconds 45 --seed 7300 --jobs claims,convoys,series,handles,chattr` | 39,922 | 60 to 89 | fails: 1, 9 |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 102,868 | 218 to 318 | fails: 4, 7 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 98,239 | 120 to 334 | fails: 7 |
| `--nodes 5 --seconds 60 --calm 0.2 --seed 6400 --jobs names,bursts,publish,moves,attributes,rights,probes --faults pause,pause,cut,long-pause,power-cut` | 40,809 | 177 to 200 | fails: 8, 10 |
| `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 48,814 | 81 to 221 | fails: 7 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 67,103 | 133 to 86 | fails: 7 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 30,170 | 383 to 456 | passes |
| `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 167,586 | 191 to 92 | fails: 3, 7, 8 |
| `--scene rejoin --nodes 4 --seconds 60 --calm 1 --seed 7304 --jobs convoys,series` | 56,838 | 134 to 60 | passes |
| `--scene rejoin --nodes 4 --seconds 40 --pace 0.1 --calm 0.6 --seed 6030 --jobs frames,publish,names,attributes,logs,saves,cells --faults fence` | 87,117 | 89 to 94 | fails: 3, 7 |
| `--scene rejoin --nodes 4 --seconds 70 --pace 0.3 --calm 0.3 --seed 6001 --jobs saves,logs,cells,streams,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 143,930 | 163 to 117 | fails: 3, 7 |
| `--scene rejoin --nodes 4 --seconds 60 --pace 0.5 --calm 0.3 --seed 6004 --jobs names,bursts,publish,frames,attributes,moves,saves --faults kill,kill,long-pause,power-cut,long-cut,pause,two --mount-with=--lazy-names` | 110,957 | 244 to 187 | fails: 3, 8, 9 |
| `--scene rejoin --nodes 4 --seconds 120 --pace 0.3 --calm 0.3 --seed 6011 --jobs maps,direct,cells,submitted,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 141,629 | 163 to 75 | fails: 3 |
| `--scene rejoin --nodes 4 --seconds 60 --calm 0.5 --seed 7301 --jobs handles,chattr,claims` | 32,618 | 95 to 90 | fails: 1 |
| `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 10,213 | 89 to 95 | passes |
| `--scene rejoin --nodes 4 --seconds 100 --pace 0.5 --calm 0.2 --seed 6012 --jobs saves,logs,flag,submitted,locks,frames,streams,rights,attributes --faults upgrade` | 247,291 | 244 to 219 | fails: 5, 7 |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 6,070 | 466 to 398 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 20,952 | 318 to 393 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,809 | 456 to 385 | passes |
| `--scene scrubbed-model --nodes 4 --seconds 70 --calm 0.6 --pace 4 --seed 7401` | 7,697 | 76 to 89 | passes |
| `--scene scrubs --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6200` | 63,854 | 78 to 244 | fails: 7, 8, 9 |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,785 | 318 to 261 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,682 | 252 to 383 | passes |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7303 --jobs series,chattr` | 34,309 | 159 to 76 | passes |
| `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 29,386 | 163 to 334 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 51,179 | 163 to 133 | fails: 7, 8 |
| `--nodes 4 --seconds 60 --calm 0.3 --seed 6300 --jobs streams` | 13,421 | 209 to 163 | passes |
| `--scene sums --nodes 4 --seconds 50 --calm 0.2 --pace 4 --seed 7101` | 9,703 | 139 to 68 | passes |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 16,781 | 383 to 466 | passes |
| `--scene trash --nodes 4 --seconds 70 --calm 1 --pace 4 --seed 7201 --jobs frames,publish` | 13,798 | 92 to 89 | passes |
| `--scene trash --nodes 4 --seconds 45 --calm 0.5 --pace 4 --seed 7200` | 37,764 | 89 to 90 | fails: 7 |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 5,858 | 94 to 81 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 47,682 | 90 to 78 | fails: 7, 9, 10 |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 65,397 | 117 to 221 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 79,068 | 163 to 120 | passes |
| `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 7,543 | 327 to 393 | passes |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 14,078 | 261 to 438 | passes |
| `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,763 | 255 to 383 | fails: 6 |

### On 934007bc

This build and the next two are in none of the counts above.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 91,675 | 119 to 199 | fails: 5, 7, 8, 10 |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7302 --jobs convoys,claims` | 14,905 | 119 to 182 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 18,996 | 182 to 191 | fails: 11, 12, 13 |
| `--scene full-trash --nodes 5 --seconds 50 --seed 7202` | 11,702 | 119 to 240 | passes |
| `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 248,132 | 119 to 178 | fails: 3, 7, 8 |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7303 --jobs series,chattr` | 21,557 | 240 to 187 | passes |

### On 534f5155

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 89,979 | 189 to 149 | fails: 7, 9 |
| `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 30,013 | 159 to 127 | passes |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7302 --jobs convoys,claims` | 34,840 | 183 to 143 | fails: 9 |
| `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 5,406 | 159 to 128 | fails: 5 |
| `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,773 | 151 to 121 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 43,599 | 143 to 188 | fails: 11, 12, 13 |
| `--scene full-trash --nodes 5 --seconds 50 --seed 7202` | 17,832 | 183 to 141 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 9,168 | 136 to 121 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 16,989 | 170 to 159 | passes |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 69,406 | 149 to 136 | fails: 7 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 57,224 | 159 to 151 | fails: 7 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 87,509 | 206 to 170 | fails: 7 |
| `--scene rejoin --nodes 4 --seconds 60 --calm 1 --seed 7304 --jobs convoys,series` | 51,183 | 172 to 126 | fails: 9 |
| `--scene rejoin --nodes 4 --seconds 70 --pace 0.3 --calm 0.3 --seed 6001 --jobs saves,logs,cells,streams,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 129,608 | 63 to 202 | fails: 3, 7 |
| `--scene rejoin --nodes 4 --seconds 120 --pace 0.3 --calm 0.3 --seed 6011 --jobs maps,direct,cells,submitted,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 121,376 | 63 to 206 | fails: 3, 5, 9 |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 20,658 | 127 to 90 | passes |
| `--scene scrubbed-model --nodes 4 --seconds 70 --calm 0.6 --pace 4 --seed 7401` | 6,168 | 216 to 209 | passes |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,588 | 121 to 105 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,750 | 121 to 102 | passes |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7303 --jobs series,chattr` | 33,307 | 141 to 172 | passes |
| `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 26,013 | 63 to 159 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 54,242 | 202 to 212 | fails: 7, 8 |
| `--scene sums --nodes 4 --seconds 50 --calm 0.2 --pace 4 --seed 7101` | 9,935 | 188 to 144 | passes |
| `--scene trash --nodes 4 --seconds 70 --calm 1 --pace 4 --seed 7201 --jobs frames,publish` | 11,559 | 216 to 216 | passes |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 54,324 | 212 to 159 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 65,407 | 63 to 189 | passes |
| `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 6,725 | 128 to 96 | passes |
| `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,850 | 105 to 78 | fails: 6 |

### On 514bfd95, or just after

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 102,499 | 141 to 302 | fails: 7, 8, 9, 10 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 42,566 | 213 to 191 | fails: 7 |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 52,672 | 201 to 172 | fails: 7 |
| `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 8,563 | 197 to 191 | passes |
| `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 55,757 | 259 to 261 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 31,510 | 204 to 197 | fails: 11, 12, 13 |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 20,828 | 187 to 213 | passes |
| `--scene garbled --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7400` | 5,238 | 273 to 237 | passes |
| `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 6,642 | 223 to 176 | fails: b |
| `--nodes 5 --seconds 50 --pace 0.1 --calm 1 --seed 7000 --jobs names,bursts,publish` | 10,062 | 294 to 307 | passes |
| `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6500` | 6,774 | 269 to 208 | passes |
| `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 5,683 | 191 to 157 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 6,365 | 141 to 299 | passes |
| `--nodes 4 --seconds 45 --seed 7300 --jobs claims,convoys,series,handles,chattr` | 12,770 | 271 to 240 | fails: 1 |
| `--nodes 5 --seconds 60 --calm 0.2 --seed 6400 --jobs names,bursts,publish,moves,attributes,rights,probes --faults pause,pause,cut,long-pause,power-cut` | 34,080 | 141 to 294 | fails: 8 |
| `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 29,192 | 261 to 208 | fails: 7 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 28,424 | 197 to 223 | passes |
| `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 96,816 | 299 to 273 | fails: 3, 7, 8, 9 |
| `--scene rejoin --nodes 4 --seconds 40 --pace 0.1 --calm 0.6 --seed 6030 --jobs frames,publish,names,attributes,logs,saves,cells --faults fence` | 34,430 | 307 to 259 | fails: 3, 7 |
| `--scene rejoin --nodes 4 --seconds 60 --pace 0.5 --calm 0.3 --seed 6004 --jobs names,bursts,publish,frames,attributes,moves,saves --faults kill,kill,long-pause,power-cut,long-cut,pause,two --mount-with=--lazy-names` | 40,969 | 208 to 204 | fails: 3, 8, a |
| `--scene rejoin --nodes 4 --seconds 60 --calm 0.5 --seed 7301 --jobs handles,chattr,claims` | 26,627 | 273 to 232 | fails: 1 |
| `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 7,233 | 302 to 267 | passes |
| `--scene rejoin --nodes 4 --seconds 100 --pace 0.5 --calm 0.2 --seed 6012 --jobs saves,logs,flag,submitted,locks,frames,streams,rights,attributes --faults upgrade` | 108,701 | 208 to 187 | fails: 7 |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,888 | 176 to 148 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,568 | 172 to 152 | passes |
| `--scene scrubs --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6200` | 37,425 | 244 to 194 | fails: 7, 8 |
| `--nodes 4 --seconds 60 --calm 0.3 --seed 6300 --jobs streams` | 11,057 | 157 to 183 | passes |
| `--scene sums --nodes 4 --seconds 20 --calm 0.2 --pace 4 --seed 7100` | 6,860 | 299 to 285 | passes |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 15,651 | 191 to 201 | passes |
| `--scene trash --nodes 4 --seconds 45 --calm 0.5 --pace 4 --seed 7200` | 36,162 | 271 to 273 | fails: 7, x |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 5,400 | 267 to 269 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 34,498 | 273 to 244 | fails: 7, 10 |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 7,643 | 194 to 197 | passes |
