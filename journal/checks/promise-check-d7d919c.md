# The promises, checked on d7d919c

[`check.py`](../../tests/promises) made 981,882 calls on this commit: five rounds with every load and fault, and each scene. It made 1,122,661 in the same runs on `9a8f82d`, fourteen commits earlier,
616,232 on `9d44005` before that, and 336,567 on the later `27cbab4`. Of the 114 [promises](../../tests/promises/list.md), **16 are broken, 78 held, and 20 were not checked.**
A promise counts as broken if it broke on any of the four, by a bug that is still open. On [`adf6054`](promise-check-adf6054.md) it was 15, 59 and 40.

No confirmed data was lost, no wrong byte was read, no right was gained, and no healthy node lost its mount. Both runs of `allmend torture` passed.
All of it ran on Linux 7.3, on 32 cores with a load average of 45 to 890. **There was no run on an idle machine, and none on a commit after `27cbab4`.**

## What clients got

| | | Times | Its known issue |
|--:|---|--:|---|
| 1 | The offset after an `O_APPEND` write is not that write's end. | 3,271 | [the offset](../bugs/append-went-by-an-old-size.md) |
| 2 | In a working directory that another node moves, `getcwd` says `ENOENT`, also on a healthy node. Once it gave the old path, on a paused one. On `9d44005`, before its fix, `..` was stale 15 times too. | 215 | [`getcwd`](../bugs/getcwd-on-a-paused-node-shows-the-old-path.md) |
| 3 | A killed client lives on for up to 3.7 s during a fault. The causes were not traced one by one. | 22 | presumably [behind another's call](../bugs/killed-job-waits-behind-anothers-call.md) |
| 4 | **New.** A save in a node's own directory takes up to 3.7 s beside another node's fault. It showed on `d7d919c` only, and may be mere starvation. | 5 | [own saves wait](../bugs/own-saves-wait-for-seconds.md) |
| 5 | `fchmod` through an old descriptor is refused to a file's new owner on a node that is silent or dead. **New:** a dead mount says `EPERM` for it, not `ENOTCONN`. | 66 | [a new owner](../bugs/new-owner-cannot-set-an-acl.md) |
| 6 | **New.** A read by AIO or io_uring finds a log's old end on a node that is paused and fenced. That was known of `sendfile`. | 12 | [the old end](../bugs/pages-stay-behind-a-busy-one.md) |
| 7 | `flock` on a directory excludes nobody on another node. | 12 | [locks on directories](../bugs/locks-on-directories-stay-on-one-node.md) |
| 8 | An `O_PATH` descriptor says `ESTALE` once another node has removed its file. | 12 | [`O_PATH`](../bugs/a-path-descriptor-loses-a-file-removed-elsewhere.md) |
| 9 | The old checker says that a log ends early by a mapping. | 914 | None: see below |

Gone since `adf6054`: a stale `..`, the 90 s behind a node without its disk, and the old end on a node that leaves. No `rename` was refused wrongly this time, but that bug is rare, and open.

## Row 9 is the checker's mistake

`SIGBUS` is both the end of a mapped file and the only way in which a load can fail. The checker took each one for the end, so it counted as stale the failure that F3 demands of a dead mount.

- The records of 822 of these were searched. Each was on a node that had been struck fatally, and whose mount answered no call that began afterwards. 747 came after its process had exited.
- A paused node that keeps its mount does not give one. An append to a file that it had mapped waited until it woke, and a load then saw the new page.

A follower now reads the place of the fault at once. If that fails, the call is judged like any failed call, which only a dying node may give. If it works, the fault was the end, and must be the true one.
Zeros are judged as before. With that rule there was no violation, and nodes that never hear of each other still fail it (11 times in 15 s).
It cannot tell a fault at an old end from a failure on a node that never answers again. Nor can a program. Row 9 is in none of the counts below.

## Broken

| Promise | Observations on `d7d919c` | Violations there | On the other three | Rows above |
|---|--:|--:|--:|---|
| B9 | 616,089 | 0 | 33 | 5, 6 |
| B10 | 51,088 | 0 | 33 | 5, 6 |
| C4 | 55,573 | 0 | 12 | 6 |
| C9 | 247,289 | 0 | 1 | 2 |
| C10 | 98,430 | 0 | 21 | 5 |
| C13 | 34,185 | 944 | 2,327 | 1 |
| F1 | 949,647 | 56 | 158 | 2 |
| F2 | 17,091 | 0 | 33 | 5, 6 |
| F3 | 121,288 | 6 | 39 | 5 |
| F5 | 40,935 | 6 | 39 | 5 |
| F7 | 1,944 | 8 | 14 | 3 |
| F9 | 54,045 | 5 | 0 | 4 |
| N3 | 4,442 | 3 | 9 | 8 |
| N4 | 22,757 | 56 | 159 | 2 |
| N6 | 5,334 | 3 | 9 | 7 |
| X3 | 47,829 | 0 | 21 | 5 |

## Held, with the number of observations on d7d919c

**B1** 56,861; **B2** 172,427; **B3** 122,789; **B4** 63; **B5** 57,681; **B6** 202; **B7** 949,647; **B8** 28; **B11** 585; **B12** 11,465; **C1** 12,617; **C2** 120,552; **C3** 30,540; **C5** 38,055; **C6** 3,129; **C7** 30,794; **C8** 207,311; **C11** 224,395; **C12** 1,053; **C14** 1,220; **C15** 24,247; **D1** 18,782; **D2** 41,605; **D3** 3,108; **D4** 2; **D5** 75,658; **D6** 51,502; **D7** 88,704; **D8** 5; **D9** 5; **D10** 1,290; **A1** 90,927; **A2** 122,795; **A4** 21; **A5** 42; **F4** 386; **F6** 383; **F8** 180,778; **F10** 2; **F11** 4; **F12** 2; **P1** 17; **P2** 8; **P3** 19; **P4** 46; **P5** 10; **P7** 2; **P8** 3; **P9** 4; **P10** 1; **P11** 19,978; **P12** 56,980; **P13** 12; **N1** 207,311; **N2** 6,171; **N5** 3; **N7** 3; **N8** 6; **N9** 3; **N10** 3; **S1** 4,169; **S2** 3,031; **S3** 853; **S5** 1; **S6** 1; **X2** 3; **X4** 3; **X6** 2; **X9** 3; **K1** 28; **K2** 1; **K3** 1; **K6** 14; **O1** 14; **O2** 2; **O3** 14; **O4** 2; **T4** 2.

That is only as far as the checker reaches, and a count of one or two is a spot check. B12, P11 and P12 count the ordinary calls of their scenes. These were tried only in part:

| Promise | What was tried |
|---|---|
| F10 | A `chmod` beside a paused reader. A change of the file's *bytes* waits for the fence, 3 s. The table in `docs/recovery.md`, which the promise sums up, said so on `548bb41` too; by the list's own words it would be a violation. |
| D8, D9 | Refused overwrites; no extension. |
| N7, N9 | Not the limit on ranges; only `O_TMPFILE` and the times of a read. |
| S6, O2, O4, T4 | No crash in a growth; only `status`; no second `SIGTERM`; only malformed logins. |

The [known issues](../../docs/known-issues.md) break at least these in ways that it does not try, or too rarely for it:

| Promises | By |
|---|---|
| B1, C7, D3 | A read into a mapping from another file system; `RWF_APPEND` by a caller that cannot be traced; a store beside a punch; the bare directory after a leave; a write that LIO holds |
| B8 | A write that is on its way when the array drops the reservation |
| B6, B7 | A fencer's death on an array that refuses resets; a node that is killed with its watchdog |
| C3, C5 | A thread that runs late; a killed extension; pages that stay after `umount -f` |
| C8, N1 | A `rename` or a `link` that the kernel refuses by two lookups |
| C11, C12 | Zeros past the end by `splice`; a `writev` of over 256 segments |
| S3 | Space from `FALLOC_FL_KEEP_SIZE` |

## Not checked

B13, B14, A3, P6, S4, X1, X5, X7, X8, X10, K4, K5, O5, O6, O7, O8, O9, T1, T2, T3.

B13 was tried three times, and no call waited for any of the replays, which took over 20 s each. But none was of the 230 MiB that the scene demands. Why the journal no longer fills so far was not found then.

It was the pool that ran out, and no checkpoint came early. The scene holds one write of a checkpoint, and replaces long attributes. Each replacement freed 17 tree nodes, which wait in quarantine for that write, as does the
refilling of the pool. So the journal filled only as far as the pool's 250 MiB lasted: to between 217 and 239 MiB. A new value [now takes over the nodes of the old one](../bugs/a-long-attribute-says-enospc.md). The unchanged scene then replayed 252 MiB, and no call waited.

## The reproducers of 548bb41

All 87 cases ran on `9a8f82d` and on `d7d919c`, with the same outcome: 84 did not see their bug. `read_into_mapping.c` did, in its case with a source on another file system.
`killed_job_hangs.py` and `killed_unlink.py --pause-owner` could not set their scenes, as on `adf6054`.

## Every run

The numbers under "Outcome" are the rows of the first table. The load is the machine's average at the run's start and end. "Old" is the checker as it was on `548bb41`.
The runs on `9d44005` were also the first trials of the new loads and scenes. After the two starved runs, their scenes were given longer to be set, and `thin` half the storage to fill.

| Build | Arguments of `check.py` | Calls | Load | Outcome |
|---|---|--:|--:|---|
| `9d44005` | `--nodes 6 --seconds 60 --seed 1` (old) | 167,220 | 58 to 71 | fails: 1, 2, 9 |
| `9d44005` | `--jobs logs --faults kill,restart,pause,long-pause,cut,long-cut --nodes 5 --seconds 60 --seed 1` | 19,246 | 58 to 74 | fails: 1 |
| `9d44005` | `--scene unseen --nodes 5 --seconds 45 --seed 1` | 50,928 | 58 to 79 | fails: 1, 3 |
| `9d44005` | `--scene upkeep --nodes 4 --seconds 90 --seed 1` | 49,617 | 58 to 52 | no verdict: a mistake in the new judge. A write beside a paused reader took 3 s (see F10) |
| `9d44005` | `--scene fine-print --nodes 4 --seconds 20 --seed 1` | 21,797 | 58 to 66 | fails: 7, 8 |
| `9d44005` | `--jobs logs,flag,submitted --pace 0.5 --client-kills 3 --nodes 4 --seconds 60 --seed 2` | 35,938 | 46 to 170 | fails: 1, 3 |
| `9d44005` | `--scene upkeep --nodes 4 --seconds 60 --seed 2` | 33,122 | 46 to 170 | passes |
| none | `--scene unseen --local A,B --nodes 5 --seconds 15 --seed 1` | 41,560 | 46 to 57 | the control that must fail, and does |
| `9d44005` | `--scene refused --nodes 4 --seconds 15 --seed 1` |  | 46 to 50 | no verdict: a mistake in the new scene |
| `9d44005` | `--scene no-resets --nodes 5 --seconds 60 --seed 1` | 116,656 | 46 to 177 | fails: 1 |
| `9d44005` | `--jobs attributes,rights --pace 0.3 --client-kills 3 --nodes 4 --seconds 60 --seed 2` | 88,824 | 46 to 177 | fails: 5 |
| none | `--scene unseen --local A --nodes 5 --seconds 20 --seed 1` | 54,615 | 46 to 58 | fails wrongly: two clients drew one tag, which is mended |
| `9d44005` | `--scene upkeep --nodes 4 --seconds 90 --seed 3` | 57,806 | 174 to 145 | passes |
| `9d44005` | `--scene refused --nodes 4 --seconds 25 --seed 1` | 29,406 | 174 to 157 | fails wrongly: the spares took the range, which was then enlarged |
| none | `--scene unseen --local A --nodes 5 --seconds 20 --seed 1` | 54,044 | 174 to 164 | the control that must pass, and does |
| `9d44005` | `--scene thin --nodes 4 --seconds 40 --seed 1` | 19,546 | 174 to 141 | fails: 25 closes said `ENOSPC`, which `df65d6a` has fixed |
| `9d44005` | `--scene refused --nodes 4 --seconds 25 --seed 1` | 24,695 | 150 to 163 | passes |
| `9a8f82d` | `--nodes 6 --seconds 120 --rounds 3 --seed 1000` (old) | 288,842 | 87 to 892 | fails: 1, 2, 3, 9 |
| `9a8f82d` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 22,233 | 87 to 171 | fails: 1, 5 |
| `9a8f82d` | `--scene operator --nodes 5 --seconds 60 --seed 1000` | 30,085 | 87 to 171 | fails: 1 |
| `9a8f82d` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 13,563 | 87 to 176 | no verdict: starved, it did not write 400 MiB in 30 s |
| `9a8f82d` | `--scene fine-print --nodes 5 --seconds 60 --seed 1000` | 17,592 | 87 to 171 | fails: 7, 8; and N7 wrongly, by a timer that the trial left running |
| `9a8f82d` | `--scene bad-recovery --nodes 5 --seconds 60 --seed 1000` | 28,933 | 176 to 148 | fails: 1 |
| `9a8f82d` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 16,041 | 171 to 173 | no verdict: it replayed only 222 and 219 MiB |
| `9a8f82d` | `--scene thin --nodes 5 --seconds 60 --seed 1000` | 4,002 | 171 to 171 | no verdict: starved, it did not fill the storage |
| `9a8f82d` | `--scene no-resets --nodes 5 --seconds 60 --seed 1000` | 47,893 | 171 to 173 | fails: 1, 3 |
| `9a8f82d` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 12,942 | 171 to 180 | passes |
| `9a8f82d` | `--scene recoverer --nodes 5 --seconds 60 --seed 1000` | 38,611 | 148 to 198 | fails: 1 |
| `9a8f82d` | `--scene lost-disk --nodes 5 --seconds 60 --seed 1000` | 17,924 | 173 to 174 | passes |
| `9a8f82d` | `--scene refused --nodes 5 --seconds 60 --seed 1000` | 18,386 | 173 to 178 | passes |
| `9a8f82d` | `--scene bad-sectors --nodes 5 --seconds 60 --seed 1000` | 46,830 | 180 to 249 | fails: 1 |
| `9a8f82d` | `--jobs moves,names,bursts,attributes,rights --pace 0.3 --client-kills 4 --seconds 90 --seed 1020` | 47,083 | 178 to 794 | fails: 2, 3, 5 |
| `9a8f82d` | `--scene slow --nodes 5 --seconds 60 --seed 1000` | 46,467 | 174 to 723 | fails: 1, 2, 3 |
| `9a8f82d` | `--scene corrupt --nodes 5 --seconds 60 --seed 1000` | 42,267 | 249 to 864 | fails: 1 |
| `9a8f82d` | `--nodes 6 --seconds 120 --rounds 2 --seed 1010` | 387,855 | 635 to 397 | fails: 1, 2, 3 |
| `9a8f82d` | `--scene whole --nodes 5 --seconds 60 --seed 1000` | 12,677 | 723 to 830 | passes |
| `d7d919c` | `--scene upkeep --nodes 5 --seconds 150 --seed 1000` | 24,389 | 551 to 358 | passes |
| `d7d919c` | `--scene fine-print --nodes 5 --seconds 60 --seed 1000` | 11,085 | 551 to 456 | fails: 7, 8 |
| `d7d919c` | `--scene operator --nodes 5 --seconds 60 --seed 1000` | 19,908 | 551 to 442 | fails: 1 |
| `d7d919c` | `--scene unseen --nodes 5 --seconds 60 --seed 1000` | 14,542 | 551 to 466 | fails: 1 |
| `d7d919c` | `--nodes 6 --seconds 120 --rounds 3 --seed 1000` (old) | 241,327 | 551 to 189 | fails: 1, 2, 3, 4, 9 |
| `d7d919c` | `--scene thin --nodes 5 --seconds 60 --seed 1000` | 9,769 | 466 to 358 | passes |
| `d7d919c` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 15,330 | 456 to 313 | no verdict: it replayed only 222 and 219 MiB |
| `d7d919c` | `--scene no-resets --nodes 5 --seconds 60 --seed 1000` | 30,170 | 442 to 336 | fails: 1 |
| `d7d919c` | `--scene full --nodes 5 --seconds 60 --seed 1000` | 11,545 | 358 to 264 | passes |
| `d7d919c` | `--scene bad-recovery --nodes 5 --seconds 60 --seed 1000` | 29,075 | 358 to 270 | fails: 1, 4 |
| `d7d919c` | `--scene refused --nodes 5 --seconds 60 --seed 1000` | 16,026 | 336 to 257 | passes |
| `d7d919c` | `--scene lost-disk --nodes 5 --seconds 60 --seed 1000` | 13,480 | 313 to 248 | passes |
| `d7d919c` | `--scene recoverer --nodes 5 --seconds 60 --seed 1000` | 24,430 | 270 to 235 | fails: 1 |
| `d7d919c` | `--scene bad-sectors --nodes 5 --seconds 60 --seed 1000` | 19,762 | 264 to 235 | fails: 1 |
| `d7d919c` | `--jobs moves,names,bursts,attributes,rights --pace 0.3 --client-kills 4 --seconds 90 --seed 1020` | 26,848 | 257 to 205 | fails: 2, 3, 5 |
| `d7d919c` | `--scene slow --nodes 5 --seconds 60 --seed 1000` | 25,070 | 248 to 215 | fails: 1, 2, 3, 4 |
| `d7d919c` | `--scene corrupt --nodes 5 --seconds 60 --seed 1000` | 58,235 | 235 to 186 | fails: 1 |
| `d7d919c` | `--scene whole --nodes 5 --seconds 60 --seed 1000` | 10,388 | 215 to 183 | passes |
| `d7d919c` | `--nodes 6 --seconds 120 --rounds 2 --seed 1010` | 380,503 | 206 to 129 | fails: 1, 2, 3 |
| `27cbab4` | `--nodes 6 --seconds 120 --rounds 2 --seed 1030 --jobs saves,logs,flag,cells,maps,names,bursts,publish,frames,moves,attributes,locks,probes,submitted,rights` | 317,127 | 91 to 101 | fails: 1, 2, 3, 5, 6 |
| `27cbab4` | `--scene replay --nodes 5 --seconds 60 --seed 1000` | 19,440 | 101 to 66 | no verdict: it replayed only 226 and 217 MiB |

`allmend torture --nodes 8 --duration 3m --top-up --deep-paths --crowd --fine-print --corners --races --controllers 2 --seed 1000` passed on `9a8f82d` (413,636 calls, load 88 to 635) and on `d7d919c` (316,219 calls, load 551 to 207).
Each had 28 failures of nodes. The longest recovery took 19.2 s, and the longest call 25.0 s.
