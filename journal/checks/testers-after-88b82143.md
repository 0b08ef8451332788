# What a tester found in the changes after `88b82143`

A tester (a model) that wrote none of the code had 55 minutes, builds of the profile `quick`, and Linux 7.3. It had six cores of a machine whose load was 30 to 290, and clusters of two to five nodes.
It ran `05455b59`, `8f3e9ccc`, `44f2f2c2`, `df97a978` and, for a minute, `d36de634`. "Before" is a release build of `88b82143`.

**No confirmed data was lost, no read gave a stale or invented byte, and `fsck` was clean wherever it ran.** Most runs of `tests/promises` still fail, for known issues.

## Finds

| | Find | New? |
|---|---|---|
| 1 | The only node is stopped just as it leaves in a reload. It gets no successor, even after a newcomer has removed its key. Calls wait until `SIGCONT`; the longest look was a minute. By guess, the node has left the view, so its watchdog learns of no fence. | No. Aimed stops met it at the eighth try, and before at the fifth. Among three nodes, 20 stops that were not aimed missed it. |
| 2 | A job that is renaming as its node is fenced can be killed, for "a change that was not durable". That happened five times. It fits [the stake of an `ESTALE`](../bugs/a-refusal-barred-its-job.md#what-is-left), and was not traced. | No, though it may be more frequent. See the next table. |
| 3 | A node of `e0fb3075` held files with `O_PATH`, and was killed while a new node removed them. One said `ESTALE`. | Unknown. It came in one round of nine, and in none of eight before. With a new holder it came in none of nine. |
| 4 | `cat` of a log that two other nodes append to without pause took 1.2 to 2.9 s, and once in ten did not end within 4 s. With a third appender on its own node, nine of ten did not. The load was 200. | Known for three appenders. |
| 5 | `lun list` of a copy of LUN 0 that is in step says `ok`, and shows the original's URL. Mounts and `fsck` refuse that copy. | No. |
| 6 | A lone node on three LUNs was mounted by its second portal, and the first was dead. Its successor waited until that came back. | Yes. It is [the price](../decisions/several-luns.md#a-copy-that-keeps-its-name) of refusing copies. |

Renames beside a takeover each second, in the scene `rejoin` with `--nodes 4 --jobs names,bursts,moves --client-kills 0`. The two builds differ in their profile too.

| | Faults | Renames | `ESTALE` | Jobs killed | Slowest |
|---|--:|--:|--:|--:|--:|
| `--faults fence,kill --calm 0.3 --seed 220`, before | 75 | 2,901 | 33 | 0 | 3.1 s |
| The same, `44f2f2c2` | 71 | 2,381 | 8 | 2 | 6.1 s |
| `--faults fence --calm 0.2 --seed 221`, before; counted before its end, and not judged | 235 | 4,238 | 52 | 1 | 4.5 s |
| The same, `44f2f2c2` | 223 | 3,277 | 38 | 1 | 12.2 s |

So `ESTALE` is rarer, and the slowest rename was slower both times.

## The promises

All had four nodes. "The usual" is the offset after an append (C13), calls that another node's fault slowed (F19), killed jobs that lived for over a second (F7), and space that a fresh mount keeps (A4). The load may explain F19. Most ran at `--pace 2`.

| Run | Commit | Calls | What failed, besides the usual |
|---|---|--:|---|
| Plain, seed 201 | `8f3e9ccc` | 37,310 | `EPERM` at the gate (5) |
| Scene `rejoin`, seed 202 | `8f3e9ccc` | 84,054 | R8, 3 of 106. No log names a killed job: the last crash came a second after a takeover. |
| Scene `reload`, seed 203 | `8f3e9ccc` | 28,460 | Starved, and not set: reloads took up to 16 s. `ENOENT` from `getcwd` (1), `EPERM` on a dying node (2) |
| `--mount-with=--rejoin`, seed 204 | `8f3e9ccc` | 76,084 | `ENOENT` from `getcwd` (2). B6, B8, B11, D10 and F3 by **a mistake of the check**: its pause stops only the supervisor, so the node that "wrote after its fence" had not been fenced. |
| The same without pauses, with `series`, `handles` and `streams`, seed 208 | `44f2f2c2` | 51,571 | `ENOMEM` on a leaving node (6) |
| Scene `rejoin`, seed 206 | `44f2f2c2` | 55,915 | `ESTALE` (1), find 2, `ENOENT` from `getcwd` (1), and an old path from it 0.15 s after a takeover, as the manual allows. Seed 220 had one more. |
| Scene `reload`, seed 207 | `44f2f2c2` | 106,746 | `ESTALE` (2), find 2. Reloads took 0.7 to 2.4 s. |
| [The jams of the turn](promise-check-88b82143.md#finds): killed jobs, and leaves | `44f2f2c2` | 22,664 | Nothing. The slowest rename took 1.7 s, and 16 reloads beside renames took 0.7 s at most. |
| Scene `full-trash`, seed 210 | `44f2f2c2` | 10,061 | Nothing. A first try was not set, since writing 500 MiB took over 30 s. In the second, filling the volume took as long as before. |
| Scene `rejoin`, seed 230 | `df97a978` | 112,529 | `ESTALE` at a fence (1), `ENOENT` from `getcwd` (1). No job was killed. |
| Plain, seed 240 | `d36de634` | 73,334 | `ENOENT` from `getcwd` (1), `EPERM` at the gate (2) |

`torture` broke no promise: with `--short-faults 30` and with two LUNs and two controllers at `8f3e9ccc`, and with `--rejoin`, quotas and trash at `44f2f2c2` and `df97a978`. The run on two LUNs missed the 0.1 s for untouched files.
An older script of stress complained of two nodes that were replaced in cuts of up to 1.5 s, which early fences allow. One of its jobs lacked `rsync`.

## Aimed tests

| What | Result |
|---|---|
| One node holds what another removes: 6 ways to hold, 3 kinds of directory and 3 ways to remove, beside pauses, cuts, kills and reloads of either | Only find 3. The space came back in 3 s, or within a minute after a takeover. |
| The disk drops all writes to the journals for a moment, and nodes and the disk are killed; with and without a write cache | 93 takeovers, and every byte right |
| Two shared logs with followers, beside kills, two deaths, pauses of all of a mount's processes, cuts and reloads | 63 takeovers, and no wrong size, line or end. No job was killed. |
| A lone node's reload beside a newcomer, with a kill or a stop in it | 15 tries, and no lock had two holders. A job was killed for its lock twice: after a stop, and after a kill of the new node. Before, the first plain reload killed it. |
| Real copies of three LUNs, at rest and beside a running original; other portals and names; a new address; one LUN at a new URL; `lun add` and `lun move` | Every mount, `fsck`, `grow` and mixed `lun locate` of the copy was refused, and the original stayed sound. Before, the copy mounted and made the original unusable. |
| A node's memory under `farm` at 1,000 operations a second | 380 MiB after four minutes and still rising, with a cache of 512 MiB. It peaked at 511 and fell as the files were removed. That is too short to rule out a leak, and was not compared with before. |
| At `df97a978`, where a successor looks for the last commit: journals of 4 MiB; `fsck`, a crash or a stall of the disk, or another node in its slot before the successor; two LUNs; no FUA on a volume of `e0fb3075` | 84 takeovers, and no mount ended. No disk was really put back. |
| At `d36de634`: a program is written on one node and run on another, and either is killed | 180 answers, and `ETXTBSY` exactly while the other lived |

**Wrong guesses.** Find 2 passed for a regression after the first pair of runs. Find 3 was put down to a file that had only been looked up at its directory's owner, but 160 such holds beside kills all stayed good.

## Not tried

More than five nodes, and so no gatherer or relay of the sweeps. Writable mappings beyond the scenes' own, snapshots, gateways, other kernels, and a disk that holds writes through a fence of a controller. No find has a test.
