# The promises, checked on b1045b87

[`check.py`](../../tests/promises) made 2,848,339 calls beside 1,266 faults. Every scene ran on `a9c54a8e`, in 48 rounds. The 12 main rounds ran again on `b1045b87`, which has one more fix.
The counts are of both. Of the 157 [promises](../../tests/promises/list.md), **31 are broken, 111 held, and 15 were not checked.**

The 22 that [`ae50688`](promise-check-ae50688.md) broke are all still broken. The other 9 are B7, C4, D7, D11, R1, R3, R4, R6, R8.
**The two that matter are hangs of a mount with `--rejoin`,** rows 1 and 2. They break B7, R1 and R6. R8 is missed by busy jobs. R3 and R4 are charged with rows 7 and 10, which happen without the flag too, and R4 with row 1. C4, D7 and D11 are explained below.

The checker's runs on these two commits lost no confirmed data, and read no wrong byte. **One aimed test still loses synced data,** by a read into a mapping during a stall of the disk.
On earlier builds the checker found two ways to lose a change under `--rejoin`. [Both are fixed.](#found-and-fixed)

It all ran on Linux 7.3, up to ten rounds at a time on 8 or 16 cores of a machine whose load was 30 to 360.

## What clients got

| | | Times | More |
|--:|---|--:|---|
| 1 | **New.** A successor is fenced while it takes over, and no other comes. Every call on its mount hangs. | 21 | [open](../bugs/a-fenced-successor-did-not-end.md) |
| 2 | **New.** An upgrade stands still, for 10 s until it is refused, or for 30 s until its locks have ended. | 16 | [open](../bugs/a-hand-over-stood-for-ten-seconds.md) |
| 3 | **New.** Over 1% of the jobs that meet a takeover are barred. Counted by rounds. | 6 | below |
| 4 | **New.** A barred job's read says `EPERM` for `EIO`. | 3 | below |
| 5 | **New.** A `sendfile` that was under way as its node was fenced returns only its first part, up to a page's end. | 1 | below |
| 6 | `sync` has not returned after 120 s. The change was durable. | 1 | below |
| 7 | An append of over 256 segments leaves only its first requests in the file. | 23 | [appends in pieces](../decisions/appends-in-pieces.md) |
| 8 | `check-disk` passes, and `mkfs` formats, an array that refuses a session's name to other addresses. | 10 | [the last report](promise-check-ae50688.md) |
| 9 | The offset after an `O_APPEND` write is not that write's end. | 2,540 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 10 | In a directory that another node moves, `getcwd` says `ENOENT`, or gives the old path. It now does that just after a takeover too. | 59 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 11 | A killed client lives on for over 1.5 s. | 16 | [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 12 | `fchmod` through an old descriptor goes by the old owner on a silent or dead node, and is refused. | 43 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 13 | `flock` on a directory excludes nobody on another node. | 7 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 14 | An open FIFO that another node has removed cannot be changed. | 7 | [a file removed elsewhere](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 15 | A `rename` of one name of a file onto another is refused. | 7 | [two links](../bugs/a-rename-between-two-links-can-be-refused.md) |
| 16 | A read into a shared mapping says `EIO` after seconds of faults, since its pages may be gone. The last check did not meet that. The manual allows it for an asynchronous read, which these probably were. | 2 | [copies](../../crates/fuse/README.md#copies-into-a-shared-mapping) |

"Times" counts violations, so one hang counts for each client that it held.

**Row 3.** Of the jobs without locks and stores, 113 of 1,221 were barred, or 9%. These clients change something tens or hundreds of times a second, on a starved machine.
R8 names no load, so it counts as broken. It says little about a renderer that writes now and then.

**Row 4.** The reads had waited through a takeover, in jobs that it barred. The kernel's answer for a read that the gate refuses is `EPERM`, which is the likely cause. It was not traced.

**Row 5.** It took 4.9 s, and gave the right 192 bytes up to offset 8,192. POSIX allows a short count before an error, but the judge grants that only to `read`, and was left so.

**Row 6.** `sync` reaches every mount of the machine. It failed so on `bfd26804` too, and both times the hung mount of row 1 was there. That is the likely cause, and not proven. The scene passed on `8010af6e`.

## Found and fixed

| | What happened | How often | After the fix |
|---|---|---|---|
| a | **A `mkdir`, `unlink` or `setxattr` returned 0, and was lost** (R7). The journal met the fence before the node had stopped, and the commit's error was dropped. Such a fence also counted as a crash, so five in a row ended the mount. | Once among mixed faults. With `allmend fence` aimed at a loop of `mkdir`, 15 of 16. | 0 of 16 |
| b | **A `read` into a shared mapping that waited through an upgrade never reached the file** (R6, C7), and its job went on. | 42 stale reads in 40 upgrades | none |
| c | While no node served, a killed job took a second for each open file to end (R1). | Always: 8 s with 8 files | 0.02 s with 40 |

Random faults met (a) only once, since a short pause must end between the fence and the node's hearing of it. An operator's fence always does that, so `rejoin` now has it among its faults.

## Other tests

| Test | Build | Outcome |
|---|---|---|
| The 13 cases of [`tests/known-bugs/run`](../../tests/known-bugs) | `a9c54a8e` | Four show their bug. **A:** `read_during_a_stall.py`, and `read_into_mapping.c` by a ring. **H:** `killed_behind_another.py`. And `renamed_program.py`. |
| 57 programs for older bugs in bytes, names, users' limits and busy nodes | `d83334f0`, `518e8df6` | On the first, a direct read from a local file into a mapping was lost, which is a known issue. On the second none showed. One gives no verdict without the kernel's read-ahead. |
| `cp`, `dd`, `tar`, `git`, `diff -r`, `ls`, a running shell and an unlinked file, each in a loop of jobs on a mount with `--rejoin` | `d83334f0` | Through 50 upgrades none of 606 jobs failed. Through 27 kills 68 of 570 failed, all of them writers, and none that succeeded had a wrong result. |

## The checker's own mistakes

- `quotas` at first took the quota file's 33 blocks for a leak. It now notes the free space after the first quota has been set.
- One round was given loads that map files on `--oldest-kernel`, where that is refused by design.
- `databases` was not set once: its first fault came before any commit.
- The build that bars no job fails `rejoin` by errors in jobs that went on, and not by a loss. That the scene can see a loss is shown by (a) and (b).

## Broken

| Promise | Observations | Violations | Rows above |
|---|--:|--:|---|
| B1 | 155,895 | 0 | A |
| B2 | 426,270 | 6 | 7 |
| B7 | 2,768,675 | 28 | 1, 2 |
| B9 | 1,744,705 | 21 | 5, 12, A |
| B10 | 152,362 | 21 | 5, 12 |
| C4 | 204,960 | 1 | 5 |
| C7 | 97,688 | 0 | A |
| C9 | 569,850 | 5 | 10 |
| C10 | 274,919 | 20 | 12 |
| C13 | 74,128 | 2,546 | 7, 9 |
| C16 | 24 | 17 | 7 |
| D3 | 6,337 | 0 | A |
| D7 | 225,382 | 1 | 6 |
| D11 | 13 | 1 | 6 |
| F1 | 2,771,099 | 70 | 1, 10, 14, 16 |
| F2 | 62,166 | 21 | 5, 12 |
| F3 | 159,037 | 26 | 4, 12 |
| F5 | 43,022 | 23 | 12 |
| F7 | 4,323 | 33 | 7, 11, H |
| R1 | 1,118 | 6 | 1, 11 |
| R3 | 97,588 | 6 | 7 |
| R4 | 1,120,062 | 34 | 1, 10 |
| R6 | 124 | 0 | 2 |
| R8 | 6 | 6 | 3 |
| N3 | 12,114 | 7 | 14 |
| N4 | 86,142 | 59 | 10 |
| N6 | 20,297 | 7 | 13 |
| N9 | 8,606 | 7 | 15 |
| X3 | 160,674 | 20 | 12 |
| O1 | 33 | 5 | 8 |
| O11 | 45 | 5 | 8 |

R6 is charged by hand: the log of row 2 shows that the locks ended.

## Held, with the number of observations

**B3** 440,813; **B4** 180; **B5** 145,762; **B6** 447; **B8** 66; **B11** 1,306; **B12** 17,645; **B13** 10,791; **C1** 33,464; **C2** 467,147; **C3** 84,876; **C5** 87,594; **C6** 2,961; **C8** 472,486; **C11** 718,156; **C12** 661; **C14** 3,000; **C15** 58,985; **C17** 9; **D1** 45,884; **D2** 102,777; **D4** 3; **D5** 177,370; **D6** 121,021; **D8** 5; **D9** 5; **D10** 11,571; **D12** 6; **D13** 9; **A1** 228,639; **A2** 451,952; **A3** 612; **A4** 60; **A5** 120; **F4** 1,437; **F6** 925; **F8** 470,121; **F9** 132,098; **F10** 3; **F11** 5; **F12** 2; **F13** 12; **F14** 12; **F15** 12; **F17** 171; **R2** 675,623; **R5** 1,235; **R7** 124,413; **P1** 52; **P2** 28; **P3** 44; **P4** 158; **P5** 65; **P6** 1,048; **P7** 3; **P8** 2; **P9** 8; **P10** 2; **P11** 76,467; **P12** 69,786; **P13** 6; **P14** 50; **P15** 10; **P17** 1,217; **P18** 10; **P19** 1,853; **N1** 472,486; **N2** 13,167; **N5** 7; **N7** 12; **N8** 11,139; **N10** 6; **N11** 15; **N12** 9; **S1** 10,865; **S2** 9,640; **S3** 1,742; **S4** 5; **S5** 2; **S6** 2; **X1** 74; **X2** 7; **X4** 7; **X5** 9; **X6** 3; **X7** 36; **X8** 5; **X9** 7; **X10** 12; **X11** 15; **K1** 26; **K2** 1; **K3** 1,192; **K4** 1,192; **K5** 11; **K6** 13; **O2** 3; **O3** 13; **O4** 3; **O6** 13; **O7** 51; **O10** 12; **O12** 10; **O13** 24; **O14** 6,504; **O15** 93,335; **O16** 14; **T1** 60; **T2** 60; **T3** 30; **T4** 3.

That is only as far as the checker reaches, and a small count is a spot check. O13 was tried only for false alarms, F17 only as "no node is replaced without a fault of its own", and R2 and R5 only with jobs of one process.

## Not checked

B14, F16, F18, F19, F20, F21, P16, P20, P21, P22, P23, X12, O5, O8, O9. Nor was there a run on an idle machine, on more than 6 nodes or on another kernel, or with quotas and `--rejoin` together.

## Every run

The numbers under "Outcome" are the rows of the first table, and the letters those under "Found and fixed". The load is the machine's average at the run's start and end. `upgrade` and `features` began with `4eb8f01`.

### On b1045b87

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 91,739 | 99 to 329 | fails: 9, 10, 11, 12, 16 |
| `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 57,554 | 287 to 304 | passes |
| `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6500` | 7,177 | 312 to 270 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 6,072 | 99 to 312 | passes |
| `--nodes 5 --seconds 60 --calm 0.2 --seed 6400 --jobs names,bursts,publish,moves,attributes,rights,probes --faults pause,pause,cut,long-pause,power-cut` | 82,963 | 329 to 158 | fails: 10, 12 |
| `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 26,856 | 303 to 284 | fails: 9, 11 |
| `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 211,021 | 99 to 235 | fails: 3, 9, 10, 11 |
| `--scene rejoin --nodes 4 --seconds 40 --pace 0.1 --calm 0.6 --seed 6030 --jobs frames,publish,names,attributes,logs,saves,cells --faults fence` | 49,063 | 99 to 298 | fails: 3, 4, 9 |
| `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 7,597 | 99 to 287 | passes |
| `--scene scrubs --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6200` | 78,315 | 357 to 203 | fails: 9, 11 |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 5,867 | 99 to 303 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 24,790 | 298 to 357 | fails: 9 |

### On a9c54a8e

| Arguments of `check.py` | Calls | Load | Outcome |
|---|--:|--:|---|
| `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 105,669 | 130 to 241 | fails: 9, 10, 11, 12 |
| `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 66,683 | 332 to 270 | fails: 9 |
| `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 75,124 | 322 to 252 | fails: 9 |
| `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 25,472 | 294 to 229 | passes |
| `--scene confirmed --nodes 4 --seconds 240 --calm 0.2 --pace 4 --seed 5200` | 20,389 | 130 to 307 | fails: 6 |
| `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 71,430 | 322 to 252 | fails: 9 |
| `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 7,031 | 238 to 297 | passes |
| `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 4,907 | 294 to 237 | fails: 7 |
| `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 6,801 | 270 to 205 | passes |
| `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 56,543 | 258 to 308 | passes |
| `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 21,367 | 241 to 305 | fails: 13, 14, 15 |
| `--scene full --nodes 5 --seconds 60 --seed 1000` | 17,738 | 264 to 314 | passes |
| `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 6,799 | 305 to 270 | passes |
| `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6500` | 7,776 | 220 to 165 | passes |
| `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 8,200 | 270 to 220 | passes |
| `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 6,218 | 252 to 205 | passes |
| `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 13,204 | 314 to 243 | passes |
| `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,151 | 317 to 238 | passes |
| `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 76,600 | 307 to 229 | fails: 9 |
| `--scene operator --nodes 5 --seconds 40 --seed 1000` | 78,571 | 314 to 237 | fails: 9 |
| `--nodes 5 --seconds 60 --calm 0.2 --seed 6400 --jobs names,bursts,publish,moves,attributes,rights,probes --faults pause,pause,cut,long-pause,power-cut` | 95,112 | 203 to 131 | fails: 12 |
| `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 69,139 | 205 to 149 | fails: 5, 9, 11 |
| `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 59,942 | 297 to 294 | fails: 9, 11 |
| `--scene refused --nodes 5 --seconds 40 --seed 1000` | 16,858 | 274 to 332 | passes |
| `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 399,902 | 130 to 294 | fails: 1, 9, 10 |
| `--scene rejoin --nodes 4 --seconds 40 --pace 0.1 --calm 0.6 --seed 6030 --jobs frames,publish,names,attributes,logs,saves,cells --faults fence` | 46,518 | 130 to 317 | fails: 3, 9 |
| `--scene rejoin --nodes 4 --seconds 70 --pace 0.3 --calm 0.3 --seed 6001 --jobs saves,logs,cells,streams,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 112,390 | 130 to 294 | fails: 3, 4, 9 |
| `--scene rejoin --nodes 4 --seconds 60 --pace 0.5 --calm 0.3 --seed 6004 --jobs names,bursts,publish,frames,attributes,moves,saves --faults kill,kill,long-pause,power-cut,long-cut,pause,two --mount-with=--lazy-names` | 67,621 | 207 to 258 | fails: 3, 10, 11 |
| `--scene rejoin --nodes 4 --seconds 120 --pace 0.3 --calm 0.3 --seed 6011 --jobs maps,direct,cells,submitted,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 111,814 | 130 to 241 | fails: 3, 7 |
| `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 12,028 | 130 to 207 | fails: 10 |
| `--scene rejoin --nodes 4 --seconds 100 --pace 0.5 --calm 0.2 --seed 6012 --jobs saves,logs,flag,submitted,locks,frames,streams,rights,attributes --faults upgrade` | 119,545 | 130 to 258 | fails: 2, 7, 9 |
| `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 6,373 | 237 to 205 | passes |
| `--scene replay --nodes 5 --seconds 60 --seed 1000` | 20,879 | 243 to 192 | passes |
| `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,645 | 237 to 205 | passes |
| `--scene scrubs --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6200` | 86,517 | 205 to 149 | fails: 9 |
| `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,733 | 229 to 203 | passes |
| `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,651 | 229 to 203 | passes |
| `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 24,787 | 130 to 322 | passes |
| `--scene slow --nodes 5 --seconds 40 --seed 1000` | 59,950 | 291 to 314 | fails: 9, 10, 11 |
| `--nodes 4 --seconds 60 --calm 0.3 --seed 6300 --jobs streams` | 12,109 | 205 to 131 | passes |
| `--scene thin --nodes 5 --seconds 40 --seed 1000` | 13,349 | 295 to 322 | passes |
| `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 5,995 | 294 to 264 | passes |
| `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 31,406 | 258 to 295 | fails: 9, 12 |
| `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 53,592 | 308 to 222 | passes |
| `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 51,526 | 130 to 274 | passes |
| `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 7,244 | 252 to 192 | passes |
| `--scene whole --nodes 5 --seconds 40 --seed 1000` | 9,096 | 241 to 291 | fails: 11 |
| `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,931 | 222 to 205 | fails: 8 |

### On earlier builds

These are in none of the counts above.

| Build | Arguments of `check.py` | Calls | Load | Outcome |
|---|---|--:|--:|---|
| about `d83334f0` | `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 207,260 | 55 to 117 | fails: 9, 10, 12 |
| about `d83334f0` | `--scene bad-recovery --nodes 5 --seconds 40 --seed 1000` | 76,026 | 129 to 85 | fails: 9 |
| about `d83334f0` | `--scene bad-sectors --nodes 5 --seconds 40 --seed 1000` | 17,733 | 89 to 90 | fails: 9 |
| about `d83334f0` | `--scene bypass --nodes 4 --seconds 40 --calm 0.5 --pace 2 --seed 5200` | 18,426 | 72 to 73 | passes |
| about `d83334f0` | `--scene corrupt --nodes 5 --seconds 40 --seed 1000` | 30,942 | 85 to 92 | fails: 9 |
| about `d83334f0` | `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 8,603 | 98 to 92 | passes |
| about `d83334f0` | `--scene cut-appends --nodes 4 --seconds 25 --calm 0.2 --pace 4 --seed 5200` | 4,827 | 83 to 68 | fails: 7 |
| about `d83334f0` | `--scene databases --nodes 4 --seconds 50 --calm 0.1 --pace 4 --seed 5200` | 25 | 81 to 79 | not set: no commit returned |
| about `d83334f0` | `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 99,689 | 123 to 98 | passes |
| about `d83334f0` | `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 24,759 | 117 to 99 | fails: 13, 14, 15 |
| about `d83334f0` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 17,684 | 103 to 120 | passes |
| about `d83334f0` | `--scene held-writes --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 4120` | 6,781 | 158 to 129 | passes |
| about `d83334f0` | `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6500` | 6,968 | 101 to 85 | passes |
| about `d83334f0` | `--scene large --nodes 4 --seconds 60 --calm 2 --pace 4 --seed 6501 --mount-with=--cache-size=32M` | 6,455 | 101 to 82 | passes |
| about `d83334f0` | `--scene limits --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 12,381 | 79 to 89 | passes |
| about `d83334f0` | `--scene lio-reboots --nodes 4 --seconds 50 --calm 0.3 --pace 4 --seed 5200` | 4,873 | 73 to 90 | passes |
| about `d83334f0` | `--scene lost-disk --nodes 5 --seconds 40 --seed 1000` | 21,886 | 90 to 68 | passes |
| about `d83334f0` | `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 6,375 | 55 to 123 | passes |
| about `d83334f0` | `--scene no-resets --nodes 5 --seconds 40 --seed 1000` | 20,633 | 68 to 81 | fails: 9 |
| about `d83334f0` | `--scene operator --nodes 5 --seconds 40 --seed 1000` | 74,540 | 92 to 83 | fails: 9 |
| about `d83334f0` | `--nodes 5 --seconds 60 --calm 0.2 --seed 6400 --jobs names,bursts,publish,moves,attributes,rights,probes --faults pause,pause,cut,long-pause,power-cut` | 20,333 | 81 to 89 | fails: 10 |
| about `d83334f0` | `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 26,097 | 95 to 117 | fails: 9, 10, space does not return |
| about `d83334f0` | `--scene quotas --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6100` | 45,751 | 101 to 89 | fails: 9 |
| about `d83334f0` | `--scene recoverer --nodes 5 --seconds 40 --seed 1000` | 42,979 | 178 to 142 | fails: 9 |
| about `d83334f0` | `--scene refused --nodes 5 --seconds 40 --seed 1000` | 15,245 | 92 to 114 | passes |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 70 --pace 0.3 --calm 0.3 --seed 6001 --jobs saves,logs,cells,streams,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 127,693 | 95 to 115 | fails: 9, 11 |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 60 --pace 0.5 --calm 0.3 --seed 6004 --jobs names,bursts,publish,frames,attributes,moves,saves --faults kill,kill,long-pause,power-cut,long-cut,pause,two --mount-with=--lazy-names` | 42,576 | 68 to 83 | fails: 3, 10 |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 70 --pace 0.5 --calm 0.3 --seed 6002 --jobs maps,direct,names,publish,frames,attributes,moves --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 55,038 | 117 to 144 | fails: 10, b |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 60 --calm 0.3 --seed 6005 --jobs saves,logs,cells,names,publish,frames,attributes,locks,streams --mount-with=--oldest-kernel` | 46,700 | 68 to 81 | fails: 9, ENODEV from map in cell_reader, ENODEV from map in follower |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 60 --calm 0.3 --seed 6006 --jobs submitted,rights,attributes,logs,probes,cells,whole` | 31,492 | 83 to 91 | fails: 7, 9 |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 21,971 | 168 to 119 | fails: 10, b |
| about `d83334f0` | `--scene rejoin --nodes 4 --seconds 40 --pace 2 --calm 0.5 --seed 6000 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 56,336 | 109 to 99 | fails: 9, 10, 11 |
| about `d83334f0` | `--scene repairs --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 7,042 | 89 to 95 | passes |
| about `d83334f0` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 18,015 | 90 to 89 | passes |
| about `d83334f0` | `--scene salvage --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,227 | 83 to 96 | passes |
| about `d83334f0` | `--scene scrubs --nodes 4 --seconds 50 --pace 2 --calm 0.3 --seed 6200` | 38,064 | 115 to 166 | fails: 9, 10 |
| about `d83334f0` | `--scene secrets --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,358 | 96 to 82 | passes |
| about `d83334f0` | `--scene sectors --nodes 4 --seconds 30 --calm 0.1 --pace 4 --seed 4500` | 5,535 | 95 to 80 | passes |
| about `d83334f0` | `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 26,714 | 143 to 72 | passes |
| about `d83334f0` | `--scene slow --nodes 5 --seconds 40 --seed 1000` | 32,393 | 114 to 158 | fails: 9 |
| about `d83334f0` | `--nodes 4 --seconds 60 --calm 0.3 --seed 6300 --jobs streams` | 11,330 | 166 to 162 | passes |
| about `d83334f0` | `--scene thin --nodes 5 --seconds 40 --seed 1000` | 13,083 | 120 to 178 | passes |
| about `d83334f0` | `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 5,934 | 55 to 120 | passes |
| about `d83334f0` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 48,438 | 120 to 117 | fails: 7, 9, 11, 12 |
| about `d83334f0` | `--scene upgrade --nodes 5 --seconds 80 --calm 0.4 --client-kills 0 --seed 4300` | 49,530 | 142 to 89 | passes |
| about `d83334f0` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 52,376 | 99 to 143 | passes |
| about `d83334f0` | `--scene weak-preemption --nodes 4 --seconds 60 --calm 0.3 --pace 4 --seed 5200` | 5,195 | 68 to 83 | passes |
| about `d83334f0` | `--scene whole --nodes 5 --seconds 40 --seed 1000` | 9,734 | 117 to 103 | fails: 11 |
| about `d83334f0` | `--scene wrong-disk --nodes 4 --seconds 20 --calm 0.1 --pace 4 --seed 5200` | 4,855 | 89 to 82 | fails: 8 |
| `d83334f0`, barring no job | `--scene rejoin --nodes 4 --seconds 50 --pace 0.3 --calm 0.3 --seed 6001 --jobs saves,logs,cells,streams,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 76,806 | 68 to 81 | fails, as it should |
| `8010af6e` | `--scene confirmed --nodes 4 --seconds 240 --calm 0.2 --pace 4 --seed 5200` | 16,772 | 28 to 29 | passes |
| `8010af6e` | `--scene rejoin --nodes 6 --seconds 150 --calm 0.5 --seed 6010 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,streams` | 164,831 | 53 to 77 | fails: 3, 9, 10, 11, a |
| `8010af6e` | `--scene rejoin --nodes 4 --seconds 120 --pace 0.3 --calm 0.3 --seed 6011 --jobs maps,direct,cells,submitted,locks --faults kill,kill,long-pause,power-cut,long-cut,pause,two` | 89,408 | 53 to 96 | passes |
| `8010af6e` | `--scene rejoin --nodes 4 --seconds 100 --pace 0.1 --calm 0.1 --seed 6020 --jobs frames,publish,names,attributes --faults pause,pause,pause,pause` | 118,146 | 53 to 37 | fails: 3 |
| `8010af6e` | `--scene rejoin --nodes 4 --seconds 30 --pace 0.3 --calm 0.2 --seed 6003 --jobs direct,maps,moves --faults upgrade --client-kills 0` | 9,515 | 53 to 97 | fails: 10 |
| `8010af6e` | `--scene rejoin --nodes 4 --seconds 100 --pace 0.5 --calm 0.2 --seed 6012 --jobs saves,logs,flag,submitted,locks,frames,streams,rights,attributes --faults upgrade` | 101,975 | 97 to 82 | fails: 2, 9 |
| `8010af6e` | `--scene rejoin --nodes 4 --seconds 100 --pace 0.5 --calm 0.1 --seed 6021 --jobs saves,locks --faults upgrade` | 326,198 | 53 to 33 | fails: 2, 11 |
| `518e8df6` | `--scene rejoin --nodes 4 --seconds 40 --pace 0.1 --calm 0.6 --seed 6030 --jobs frames,publish,names,attributes,logs,saves,cells --faults fence` | 246,948 | 16 to 28 | fails: 3, 9, a |
| `bfd26804` | `--nodes 6 --seconds 120 --seed 1040 --jobs saves,logs,flag,cells,maps,direct,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 289,808 | 33 to 147 | fails: 9, 10, 11, 12 |
| `bfd26804` | `--scene confirmed --nodes 4 --seconds 240 --calm 0.2 --pace 4 --seed 5200` | 24,652 | 33 to 261 | fails: 6 |
| `bfd26804` | `--scene cramped --nodes 4 --seconds 50 --calm 0.4 --seed 4400` | 9,825 | 174 to 127 | passes |
| `bfd26804` | `--scene features --nodes 4 --seconds 90 --calm 0.2 --client-kills 0 --seed 5200` | 125,877 | 33 to 165 | passes |
| `bfd26804` | `--scene fine-print --nodes 5 --seconds 50 --seed 4500` | 44,198 | 150 to 153 | fails: 13, 14, 15 |
| `bfd26804` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 23,323 | 174 to 160 | passes |
| `bfd26804` | `--scene model --nodes 4 --seconds 70 --calm 0.4 --pace 4 --seed 4101` | 7,224 | 33 to 168 | passes |
| `bfd26804` | `--scene quotas --nodes 4 --seconds 20 --pace 2 --calm 0.3 --seed 6101` | 34,940 | 67 to 150 | fails: 9 |
| `bfd26804` | `--scene silent --nodes 4 --seconds 150 --calm 0.2 --pace 4 --seed 5200` | 28,159 | 33 to 294 | passes |
| `bfd26804` | `--scene twin --nodes 4 --seconds 50 --calm 0.5 --pace 4 --seed 4501` | 6,498 | 33 to 174 | passes |
| `bfd26804` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 61,634 | 33 to 174 | fails: 7, 9 |
| `bfd26804` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 86,197 | 33 to 176 | passes |
| `bfd26804` | `--scene whole --nodes 5 --seconds 40 --seed 1000` | 12,632 | 33 to 150 | passes |
