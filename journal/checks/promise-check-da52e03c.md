# The promises, checked on da52e03c

[`check.py`](../../tests/promises) made 3,196,920 calls beside 1,437 faults, in 69 rounds: the 60 of [the last check](promise-check-4544d186.md) with the same arguments and seeds, `confirmed`, and eight new scenes.
Of the 171 [promises](../../tests/promises/list.md), **46 are broken, 118 held, and 7 were not checked.** D17 and P24 are new to the list.

- **Confirmed data was damaged for good, with no error,** by a punch on a disk that garbles reads (row 1). An aimed test also still loses synced data, by a read into a mapping.
- On a disk that returns what it holds, no round lost confirmed data. No node panicked.
- All 34 that were broken are still counted so. The other twelve come from six rows: B6, B7, B11 and F6 from row 4; X9 from row 6; D17 from rows 1 and 5.
  The judge also charges those two to B3, D5, A1 and A3, row 3 to F8 and row 12 to O15, though they show nothing particular about these.
- Of the 22 that had not been checked, 16 now were, and held.

It all ran on Linux 7.3 and 32 cores, eight to twelve rounds at a time beside the test suite, at a load of 64 to 245. `farm`, `prompt` and `confirmed` ran one at a time, beside the simulator.
The counts are of this commit. They leave out the later fixes for row 1 ("Give no checksum to bytes that have been read only once") and row 2 ("Go on sparing the deleted files that a successor swept during its takeover").

## What clients got

| | | Times | More |
|--:|---|--:|---|
| 1 | **New.** On a disk that garbles reads, a punch or a zeroing stores a wrong bit in the block at its edge, for good. | 8 | [a garbled read](../bugs/a-punch-stored-a-garbled-read.md) |
| 2 | **New.** A replaced file says `ESTALE` to a job that held it through a takeover, while another node was taken over too. | 1 | below |
| 3 | The same for an unlinked file, while another node was mounted afresh. | 4 | [a new process](../bugs/a-new-process-forgot-whom-it-spared-for.md) |
| 4 | On an array that refuses resets, the first mount after a crash of all has not come after 60 s. | 2 | below |
| 5 | On a disk that garbles reads, a file has wrong bytes just after a crash of all nodes. | 1 | below |
| 6 | **New.** The metrics have the path of each quota's tree. | 2 | below |
| 7 | On a mount that is dead or leaving, the handle of a file that exists says `ESTALE`. | 7 | [forced by the kernel](../bugs/a-dead-mount-calls-handles-stale.md) |
| 8 | Over 1% of the jobs that meet a takeover are barred: 89 of 1,275, or 7%. Counted by rounds. | 5 | [barred jobs](../decisions/after-a-fault.md#barred-jobs) |
| 9 | An append of over 256 segments leaves only its first requests in the file. | 22 | [appends in pieces](../decisions/appends-in-pieces.md) |
| 10 | `check-disk` passes, and `mkfs` formats, an array that refuses a session's name to other addresses. | 8 | [an earlier report](promise-check-ae50688.md) |
| 11 | The offset after an `O_APPEND` write is not that write's end. | 1,868 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 12 | In a directory that another node moves, `getcwd` says `ENOENT`, or gives the old path. | 17 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 13 | A killed client lives on for over 1.5 s. | 10 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 14 | `fchmod` through an old descriptor goes by the old owner on a silent or dead node, and is refused. | 17 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 15 | `flock` on a directory excludes nobody on another node. | 8 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 16 | An open FIFO that another node has removed cannot be changed. | 8 | [a file removed elsewhere](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 17 | A `rename` of one name of a file onto another is refused. | 8 | [two links](../bugs/a-rename-between-two-links-can-be-refused.md) |

"Times" counts violations, and one call can be two.

**Row 2.** Node 1 replaced a file that a job on node 2 had open. Node 2 lost its power, and served again after 4.6 s. Meanwhile node 1 was killed, and its successor took 0.3 s from joining to serving.
The cause, by reading: a successor spares every orphan until it serves, and notes when it first found each closed. It then records its own start as a death, but dates it *now*, and a death that is later than
that note does not count. So it frees whatever it has looked at so far. The last check met the same error in the same round, and the test of that fix did not show this.

**Row 4.** It happened once. The disk closed the mounting node's connection just as that node was fencing. It then needed a reset, was refused, and logged that it would wait 180 s.
That is [known](../bugs/refused-reset-stops-the-farm.md#what-is-left), and `mkfs` refuses such an array. The round ended there, without its audit and `fsck`.

**Row 5.** The size was right, and the record does not say how many bytes were wrong. It is probably row 1, or a flip in a block whose sum the crash had left unknown. That is not proven.
The model now counts the wrong bits, and ran eight more rounds. Four on a disk that flips nothing, with only kills, pauses, restarts and crashes, passed. Four with flips gave 15 wrong reads: 11 by one bit, and 3 by two.
The last followed a crash with several changes pending, so its count decides nothing.

**Row 6.** A reading of the manual found it, and a new trial confirms it. The labels are meant, so X9 has since been given that exception. It is counted as it stood.

## Other tests

| Test | Outcome |
|---|---|
| The 16 cases of [`tests/known-bugs/run`](../../tests/known-bugs) | Five show their bug. **A:** `read_during_a_stall.py`. **H:** `killed_behind_another.py`. **S:** `damage_after_a_crash.py`. And `renamed_program.py`, and row 7's. No guard failed. |

Two known issues did not show, and are charged by hand since nothing has mended them. **V** is [the `ESTALE` in an overlay](../bugs/an-overlay-was-contradicted.md). **W** is the old path of row 12, which gave only `ENOENT` this time.
B6, D17 and F20 are charged by hand too, with the rows named below.

## The checker's own mistakes

- **x:** 64 reads were called stale for not showing one `O_SYNC` write. That write had said `EIO` at a takeover. One job had read it, on the writer's own node, and was rightly barred. The judge took that job for one on another node.
  The rule has been corrected, and a second reader has checked that. The same records then give none of the 64. Every round here was judged by the old rule.
- **y:** the new scene `heirs` paused a supervisor's first child, which was a dead node that had not been reaped. So no fence came. It was corrected and played again, and the first round is in no count.
- **z:** `fsck --data` found 19 damaged blocks at the end of `sums`. The scene's last step had flipped 21 and mended two, and deleted their files just before the last crash, which left orphans. The ten that the record names are all among those flipped.
  The scene is unchanged. It does show that `fsck --data` tells an operator to delete files that are deleted already.

Only x and z are charged to C1, C5, R2 and D15, which therefore count as held. With them, 50 would be broken.

## Broken

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B1 | 179,015 | 6 | 1, 5, A |
| B2 | 472,345 | 9 | 1, 5, 9 |
| B3 | 570,889 | 2 | 1, 5 |
| B6 | 523 | 0 | 4 |
| B7 | 3,132,167 | 1 | 4 |
| B9 | 1,862,001 | 78 | 1, 14, A, x |
| B10 | 174,300 | 14 | 7, 14 |
| B11 | 1,566 | 1 | 4 |
| C2 | 516,465 | 41 | 1, x |
| C4 | 235,773 | 19 | 1, x |
| C7 | 111,154 | 0 | A |
| C9 | 621,514 | 0 | W |
| C10 | 246,152 | 7 | 14 |
| C13 | 71,465 | 1,875 | 9, 11 |
| C16 | 25 | 15 | 9 |
| D3 | 9,450 | 0 | A |
| D5 | 191,266 | 4 | 1 |
| D14 | 215 | 0 | S |
| D17 | 2,465 | 7 | 1, 5 |
| A1 | 249,746 | 2 | 1, 5 |
| A2 | 582,365 | 7 | 1, 5 |
| A3 | 660 | 1 | 1 |
| F1 | 3,134,686 | 30 | 2, 3, 12, 16 |
| F2 | 57,408 | 14 | 7, 14 |
| F3 | 147,688 | 10 | 14 |
| F5 | 42,139 | 10 | 14 |
| F6 | 1,134 | 1 | 4 |
| F7 | 4,492 | 25 | 9, 13, H |
| F8 | 482,412 | 4 | 3 |
| F20 | 6 | 0 | 2, 3 |
| R1 | 1,144 | 3 | 13 |
| R3 | 109,825 | 6 | 9 |
| R4 | 1,522,321 | 9 | 2, 3, 12 |
| R8 | 5 | 5 | 8 |
| N3 | 14,657 | 8 | 16 |
| N4 | 62,585 | 17 | 12 |
| N6 | 24,909 | 8 | 15 |
| N8 | 11,476 | 5 | 1 |
| N9 | 8,902 | 8 | 17 |
| N13 | 18,561 | 7 | 7 |
| N21 | 8 | 0 | V |
| X3 | 149,402 | 7 | 14 |
| X9 | 10 | 2 | 6 |
| O1 | 29 | 4 | 10 |
| O11 | 36 | 4 | 10 |
| O15 | 51,402 | 1 | 12 |

## Held, with the number of observations

**B4** 204; **B5** 168,042; **B8** 51; **B12** 36,635; **B13** 8,481; **C1** 91,970; **C3** 86,139; **C5** 96,225; **C6** 3,769; **C8** 524,091; **C11** 859,137; **C12** 1,354; **C14** 2,344; **C15** 68,974; **C17** 18; **D1** 51,817; **D2** 119,307; **D4** 3; **D6** 149,065; **D7** 246,640; **D8** 5; **D9** 6; **D10** 11,258; **D11** 24; **D12** 12; **D13** 18; **D15** 12,250; **D16** 20; **A4** 68; **A5** 136; **F4** 1,650; **F9** 181,513; **F10** 3; **F11** 6; **F12** 2; **F13** 20; **F14** 20; **F15** 20; **F16** 11; **F17** 213; **F18** 3; **F19** 7; **F21** 9; **R2** 857,434; **R5** 1,297; **R6** 179; **R7** 137,127; **P1** 61; **P2** 28; **P3** 33; **P4** 182; **P5** 44; **P6** 1,244; **P7** 3; **P8** 2; **P9** 8; **P10** 3; **P11** 39,262; **P12** 37,688; **P13** 8; **P14** 40; **P15** 8; **P16** 72; **P17** 888; **P18** 12; **P19** 1,594; **P21** 3; **P22** 32,582; **P23** 3; **N1** 476,980; **N2** 10,980; **N5** 8; **N7** 12; **N10** 9; **N11** 16; **N12** 18; **N14** 3; **N20** 17,940; **S1** 15,051; **S2** 13,089; **S3** 3,586; **S4** 4; **S5** 2; **S6** 2; **X1** 65; **X2** 8; **X4** 8; **X5** 8; **X6** 3; **X7** 32; **X8** 4; **X10** 6; **X11** 12; **X12** 6; **K1** 26; **K2** 1; **K3** 598; **K4** 596; **K5** 6; **K6** 13; **O2** 3; **O3** 13; **O4** 3; **O6** 9; **O7** 42; **O10** 6; **O12** 8; **O13** 53; **O14** 3,069; **O16** 7; **O20** 277; **O21** 50; **O22** 5,949; **O24** 3; **T1** 52; **T2** 52; **T3** 26; **T4** 3.

That is only as far as the checker reaches, and a small count is a spot check. Of the new trials only X9's has been seen to fail.
F16 was allowed twice its time. P22 was tried with barred sessions and not refused ones, X12 without a shortage of memory, and F21 only with upgrades that were quick.

## Not checked

B14, P20, P24, O5, O8, O9, O23. The round on 64 nodes and 200 TB passed, but made under 4,000 calls a second, so it does not count for B14.
Nor was there a run on an idle machine, on another kernel, or with `--export`.

## Every run

The numbers and letters under "Outcome" are those above. The load is the machine's average at the run's start and end. `upgrade` and `features` began with `4eb8f01`.
In a round marked †, up to three mounts logged that they had to do without fanotify. The machine has 128 groups for it, which all runs shared.

### The same 60 rounds

`garbled-often` is the last check's `garbled` with ten times the flips.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 207,884 | 64 to 180 | fails: 9, 11, 12, 13, 14 |
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 67,880 | 139 to 207 | fails: 11, 13 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 36,840 | 132 to 157 | fails: 11 |
| `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 17,178 | 150 to 131 | passes |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7302 --jobs convoys,claims` | 33,872 | 170 to 205 | passes |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 38,147 | 150 to 131 | fails: 11 |
| `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 9,440 | 132 to 208 | passes |
| `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 4,504 | 129 to 171 | fails: 9 |
| `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,757 | 208 to 150 | passes |
| `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 73,988 | 64 to 213 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 37,046 | 139 to 203 | fails: 15, 16, 17 |
| `--scene full-trash --nodes 5 --seconds 50 --seed 7202` | 15,407 | 64 to 214 | passes |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 21,406 | 237 to 139 | passes |
| `--scene garbled-often --nodes 4 --seconds 40 --calm 0.4 --pace 4 --seed 7402 --faults ,` | 5,114 | 131 to 197 | fails: 1 |
| `--scene garbled --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7400` | 6,070 | 208 to 150 | fails: 5 |
| `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 6,962 | 153 to 226 | passes † |
| `--nodes 5 --seconds 50 --pace 0.1 --calm 1 --seed 7000 --jobs names,bursts,publish` | 28,125 | 203 to 154 | passes |
| `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6500` | 6,776 | 163 to 135 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,256 | 171 to 209 | passes |
| `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 5,006 | 135 to 198 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 17,159 | 132 to 175 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,674 | 155 to 237 | passes † |
| `--nodes 4 --seconds 45 --seed 7300 --jobs claims,convoys,series,handles,chattr` | 17,518 | 154 to 135 | passes |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 33,528 | 154 to 131 | fails: 4 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 38,203 | 154 to 134 | fails: 11 |
| `--nodes 5 --seconds 60 --calm 0.2 --seed 6400 --jobs names,bursts,publish,moves,attributes,rights,probes --faults pause,pause,cut,long-pause,power-cut` | 52,933 | 166 to 135 | fails: 12, 13, 14 |
| `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 52,326 | 135 to 189 | fails: 11, 12 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 42,128 | 159 to 132 | fails: 11 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 15,832 | 134 to 175 | passes |
| `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 395,574 | 64 to 155 | fails: 8, 11, 12, 13 |
| `--scene rejoin --nodes 4 --seconds 60 --calm 1 --seed 7304 --jobs convoys,series` | 45,466 | 205 to 132 | passes |
| `--scene rejoin --nodes 4 --seconds 40 --pace 0.1 --calm 0.6 --seed 6030 --jobs frames,publish,names,attributes,logs,saves,cells --faults fence` | 149,338 | 189 to 132 | fails: 8, 11 |
| `--scene rejoin --nodes 4 --seconds 70 --pace 0.3 --calm 0.3 --seed 6001 --jobs saves,logs,cells,streams,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 285,465 | 187 to 231 | fails: 8, 11 |
| `--scene rejoin --nodes 4 --seconds 60 --pace 0.5 --calm 0.3 --seed 6004 --jobs names,bursts,publish,frames,attributes,moves,saves --faults kill,kill,long-pause,power-cut,long-cut,pause,two --mount-with=--lazy-names` | 158,118 | 231 to 166 | fails: 2, 8, 12 |
| `--scene rejoin --nodes 4 --seconds 120 --pace 0.3 --calm 0.3 --seed 6011 --jobs maps,direct,cells,submitted,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 162,200 | 64 to 187 | fails: 8, 9, x |
| `--scene rejoin --nodes 4 --seconds 60 --calm 0.5 --seed 7301 --jobs handles,chattr,claims` | 45,298 | 240 to 135 | fails: 7, 13 † |
| `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 16,907 | 175 to 177 | passes |
| `--scene rejoin --nodes 4 --seconds 100 --pace 0.5 --calm 0.2 --seed 6012 --jobs saves,logs,flag,submitted,locks,frames,streams,rights,attributes --faults upgrade` | 272,216 | 64 to 197 | fails: 9, 11 |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,853 | 131 to 171 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 18,392 | 245 to 166 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,315 | 175 to 217 | passes |
| `--scene scrubbed-model --nodes 4 --seconds 70 --calm 0.6 --pace 4 --seed 7401` | 7,643 | 152 to 240 | passes |
| `--scene scrubs --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6200` | 67,194 | 213 to 159 | fails: 11, 12 |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,338 | 156 to 171 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,366 | 156 to 171 | passes |
| `--nodes 4 --seconds 60 --calm 1.5 --seed 7303 --jobs series,chattr` | 29,913 | 226 to 139 | passes |
| `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 27,854 | 64 to 148 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 68,202 | 135 to 189 | fails: 11, 13 |
| `--nodes 4 --seconds 60 --calm 0.3 --seed 6300 --jobs streams` | 9,687 | 166 to 135 | passes |
| `--scene sums --nodes 4 --seconds 50 --calm 0.2 --pace 4 --seed 7101` | 9,710 | 203 to 154 | fails: z |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 10,431 | 135 to 171 | passes |
| `--scene trash --nodes 4 --seconds 70 --calm 1 --pace 4 --seed 7201 --jobs frames,publish` | 14,311 | 197 to 231 | passes |
| `--scene trash --nodes 4 --seconds 45 --calm 0.5 --pace 4 --seed 7200` | 69,006 | 135 to 208 | fails: 11 |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 6,240 | 245 to 163 | passes † |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 47,187 | 226 to 139 | fails: 11, 14 |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 56,490 | 213 to 153 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 66,259 | 64 to 160 | passes |
| `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 6,454 | 148 to 226 | passes † |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 11,101 | 146 to 129 | passes |
| `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,550 | 171 to 177 | fails: 10 |

### Added

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--scene confirmed --nodes 4 --seconds 110 --calm 0.2 --pace 4 --seed 5200` | 9,081 | 55 to 35 | passes |
| `--scene barred-sessions --nodes 4 --seconds 40 --calm 0.5 --seed 8003` | 16,346 | 198 to 146 | passes |
| `--scene edges --nodes 4 --seconds 75 --calm 0.2 --pace 4 --seed 8000` | 17,017 | 214 to 152 | fails: 6 |
| `--scene farm --nodes 64 --seconds 30 --calm 0.5 --pace 4 --seed 8005` | 114,142 | 49 to 54 | passes |
| `--scene heirs --nodes 4 --seconds 60 --calm 1 --pace 4 --seed 8001` | 14,250 | 273 to 160 | fails: 3 † |
| `--scene heirs --nodes 4 --seconds 60 --calm 1 --pace 4 --seed 8001` | 12,087 | 180 to 170 | not set: y |
| `--scene prompt --nodes 4 --seconds 25 --calm 1 --pace 4 --seed 8006` | 5,201 | 54 to 55 | passes |
| `--scene racks --nodes 6 --seconds 45 --calm 1 --pace 2 --seed 8002` | 8,565 | 139 to 213 | passes |
| `--scene spares --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 8007` | 4,443 | 131 to 156 | passes |
| `--scene thin-crash --nodes 4 --seconds 35 --seed 8008` | 10,838 | 189 to 154 | passes |

While they were written, the eight new scenes and one round of `rejoin` ran on `fe948e63`. They showed rows 3 and 6, and nothing else.

### To explain row 5

These are in none of the counts.

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--scene garbled --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7400` | 5,348 | 163 to 180 | passes |
| `--scene garbled-often --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7410` | 5,302 | 163 to 180 | fails: wrong bytes, 1 in all |
| `--scene garbled-often --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7411` | 5,302 | 163 to 180 | fails: wrong bytes, 13 in all |
| `--scene garbled-often --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7412` | 4,708 | 163 to 180 | fails: wrong bytes, 1 in all |
| `--scene model --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7400 --faults kill,two,disk-crash` | 5,728 | 180 to 178 | passes |
| `--scene model --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7410 --faults kill,two,disk-crash` | 5,824 | 180 to 178 | passes |
| `--scene model --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7411 --faults kill,two,disk-crash` | 5,894 | 180 to 178 | passes |
| `--scene model --nodes 4 --seconds 50 --calm 0.4 --pace 4 --seed 7412 --faults kill,two,disk-crash` | 5,717 | 180 to 178 | passes |
