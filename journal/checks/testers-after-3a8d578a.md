# What a tester found in the changes since `3a8d578a`

A tester (a model) that wrote none of the code had 45 minutes, Linux 7.3 and twelve cores of a machine whose load was 60 to 300. Its clusters had two to four nodes, and jobs ran as ordinary users.
It was handed test builds. **A** is the branch at about `d114a975`. **B** is `045c0b7c`, which is `fadbf5aa` with the changes to renames that then landed as `6ad8c463` to `b591a9b3`. **C** is `0da36c1c`.

**No confirmed data was lost, no read gave a stale or invented byte, no lock had two holders, and no node panicked.** But jobs did fail through short faults, and three finds were regressions that a farm would meet. The worst, 7, is a deadlock that came in between B and C.

## Finds

All but 6 were seen only with `--rejoin`.

| | Find | At `e0fb3075` | Its end |
|---|---|---|---|
| 1 | With no fault, `mv` of a directory said `ESTALE` in 75 of 323 calls. Eight jobs on four nodes each moved only their own, and looked at the others'. Claiming and publishing directories by `rename` failed too. | 0 of 365 | Fixed in B: 0 of 303, and none in seven other patterns. **Open beside a fault:** 7 renames in 279,000 mixed calls, each during a kill or a cut, and about as many with C. |
| 2 | A kill or a pause of 1 s killed jobs that shared a log with an appender on their own node: `cat`, `cp`, `ls -l`, `tail -f` and `echo >>`. Of six jobs, 17 failed in 90 takeovers. | 8 in 45, mostly by `EIO`. The pauses fenced nobody. | With `343b87fb`, in C, 8 failed in 90, but that has been taken out. [Fixed since](../bugs/a-neighbours-write-killed-readers.md) in another way. |
| 3 | Supervisor, node and watchdog are stopped together for 0.8 s. Each job there is killed that has read and keeps open a file which another node appends to: `tail -f` and an idle shell, 30 of 30. | 0 of 30, with as many takeovers | [Fixed since](../bugs/a-pause-killed-readers.md), but for a file that has just been opened. |
| 4 | During a rolling reload from `e0fb3075`, calls on a log that several nodes append to, and those behind them, waited for 10 or 15 s: 5 of 15 reloads with B, 0 of 28 with A. None failed. | | [Fixed](../bugs/a-reload-stalled-a-shared-log.md) by `96a681e6`, which the tester has not run. |
| 5 | Only the node is stopped, for under 3 s, at a load of 220. Readers of files that another node keeps changing were killed as in 3, in at least 5 of 86 pauses, with A and with B. | Not compared | **Open,** and not traced. A starved watchdog would explain it. |
| 6 | An overlay has its lower layer on the volume. Its local upper layer is used again over another node's mount of that tree. Calls then say `ESTALE`. Over the same mount they do not. | The same | **Open,** and not traced. The trial `overlay` of the scene `fine-print` shows it. |
| 7 | With C and no fault, a file hangs on all nodes if one node both writes it and reads it through the cache. Successors, and renames that need the turn, then wait behind it. In the scene `rejoin` it lasted until the checker killed the jobs, 45 s later or more. | Not compared. B does not show it. | Fixed, by taking that wait out. Its reproducer then ran once with no hang. |

In 7 a `pwrite` sleeps in `invalidate_inode_pages2_range` for a locked page, and a read or a fault on that node waits for a page too. By reading, the cause is `343b87fb`, which has a fill wait until the file's writes are confirmed.
No build without just that commit was tried. This hung in 2 of 2 runs of C, and in 0 of 2 of B. The nodes' logs then say "has waited":

    tests/promises/check.py DIR --nodes 4 --jobs cells,maps --faults '' --seconds 45 --pace .3 --client-kills 0 --writable-mappings none --mount-with=--rejoin

In 4 the successor waits for the log's shared lock, which an upgraded appender holds in spans of 5 s. Among upgraded nodes alone, no call took over 0.4 s in 22 reloads under the same load.

**Wrong guesses.** The tester blamed 1 on `RENAME_NOREPLACE`, until plain mounts gave 0 of 968. It took 2 for a regression, until more runs of `e0fb3075` gave the same rate. It first blamed 4 on the renames, and 7 on a takeover, until the logs showed that the wait had begun before the fault.

## What ran

"Programs" is the tester's own load of 16 shell loops on each node: counters under `flock`, held locks and their rivals, SQLite, shared logs, `tail -f`, `cp`, `git push`, moves of directories, a replaced program, and a rotated log.
Any loop that fails is a find, and the results are audited. It was not tried against planted bugs. "Readers" and "twins" are [earlier testers' checkers](testers-after-e0fb3075.md#what-ran).
Unless a row says otherwise, mounts have `--rejoin`, and the faults are kills, pauses under 3 s and cuts under 2 s. Twins also report each early fence as a breach of F4, which is not counted here.

| Build | Checker | Steps or calls | Faults | Outcome |
|---|---|--:|--:|---|
| A | Programs | 15,967 | 26 | Passes |
| A | The same on two nodes, faster | 24,635 | 20 | Find 2 |
| A | Two faults at once, with reloads | 18,666 | 40 | Passes |
| A | Only the moves, faster | 14,916 | 19 | Find 1 |
| A | Three LUNs, and `lun add` midway | 16,441 | 25 | Passes |
| A | A quota and a trash | 15,458 | 19 | Passes |
| A | A trash, with 120 MB free | 10,959 | 18 | Passes |
| A | Writable mappings, reloads and stalls of the disk | 14,643 | 21 | Passes |
| A | Kills among nodes of `e0fb3075` and reloaded ones | 18,590 | 10 | **Fails** as `e0fb3075` does. Holders of contended locks are killed on reloaded nodes too, until `retained-locks` is on. |
| A | A rolling reload, `features enable`, another reload, then faults | 15,418 | 26 | Find 1 |
| A | Twins; on three LUNs with faults of the disk; with stores to mappings | 193,127 | 97 | No wrong answer or error |
| A | Twins, with kills in a mixed cluster | 64,473 | 14 | Two changes in doubt, at one kill |
| A | Unlinked open files on a full volume, of one LUN and of three | 56,407 | 59 | 10 `ESTALE`, which fit files that a full volume frees at a fence. Not traced one by one. |
| A | Readers and lockers, 3 runs | 595,290 | 81 | Find 3. Four reads said `EPERM` after a cut of about 4 s, as documented. |
| A | 42 ways to hold a lock or be near one, 3 runs | | 4 | Each loser was stopped, and no other job |
| A | `cp` on three LUNs whose servers are killed; `lun move`, killed twice | 245 copies | 12 | Passes |
| A | 21 scripts of real programs | | 0 | The two refusals that are meant |
| A | `allmend torture --rejoin --quotas --trash`, 60 s | 280 jobs | 40 successors | Passes |
| A | The render-farm example, `CUT_SECONDS=10`, small frames, 8 nodes | 160 frames | 3 cuts | Passes |
| A | Scene `rejoin` | 138,435 | 29 | **Fails:** finds 1 (31) and 2 (R8: 3 of 217), one `ENOENT` from `getcwd`, and the usual |
| A | Scene `full` | 16,998 | 18 | Passes |
| A | Scenes `heirs`, `quotas`, `upgrade` | 144,037 | 64 | **Fail** only for the usual |
| A | Scene `trash` | 119,805 | 14 | **Fails:** the usual, two `EPERM`, and a killed appender that lived 2.6 s while another node had no disk |
| A | Scene `fine-print` | 34,989 | 10 | **Fails:** find 6, and the known `locked_directory` and `two_links` |
| B | Programs, with reloads, 2 runs | 29,099 | 55 | Pass |
| B | Programs, from a rolling reload on | 10,740 | 16 takeovers | Find 4 |
| B | Twins, with reloads | 73,959 | 32 | Find 1, twice in one cut |
| B | Twins, reloading from `e0fb3075` | 35,759 | 4 | Find 4 |
| B | Readers and lockers, with reloads | 201,762 | 31 | Find 5 |
| B | Readers on plain mounts | 126,864 | 20 | Five reads ended short as their own node was killed, which is a known issue |
| B | Scene `rejoin` | 205,446 | 24 | **Fails:** find 1 (5), and the usual |
| C | Programs, with reloads | 13,603 | 24 | Passes |
| C | Scene `rejoin` | 196,133 | 26 | **Fails:** finds 7 (28 clients stuck), 1 (10) and R8 (2 of 118), and the usual |
| C | The same seed twice more | 423,964 | 35 | **Fails:** find 7 in one, with a change in doubt. Both have find 1, killed jobs that lived over a second, and the usual. |
| C | The same with only pauses and cuts between two nodes, 3 runs | 707,444 | 51 | **Fail:** find 7 in two. The third has find 1 (10), two `EPERM` from reads, one `ENOENT` from `getcwd`, killed jobs that lived over a second, and the usual. |

"The usual" are known: offsets after appends, space that is kept for a minute, and calls in a node's own directory that another's fault delays by under a second.

Earlier testers' 21 reproducers for the wrong answers, the takeovers and the users' reports showed nothing with A or B. At least five of them end at a refusal, and so test little.

## Not tried

Snapshots, the gateways, the guests' kernels, LIO, and anything of scale or of hours. Nothing aimed at leases, callers outside the PID namespace or `umount -f`.
`allmend torture` refuses `--rejoin` with `--luns`, so only the tester's own runs had takeovers on several LUNs. The tester's drivers are not in the repository, and no open find has a test that is expected to fail.
