# The runs on `67a41130` and `e827503d`

All ran on Linux 6.18 and 32 cores. The two commits differ only in how an overlay's copies are marked.

## The hour

It ran on `e827503d`, with [its command and seed](../../docs/reliability.md#results). The machine was otherwise idle, but for tests in its first half minute, and builds and tests on one core for some minutes.

**It failed by two figures.** It made 20,720 calls a second of the 40,000 asked for. And 1,725 calls on files that the dead never touched took over 0.1 s, the longest 0.47 s.

No other promise broke in 79,282,288 calls and 3,309 node failures. The longest recovery took 11.1 s, and the longest wait 10.4 s. The oldest unclosed write that a crash took back was 0.4 s old.
12 syncs said `EIO` after the death of a node that had their file mapped, which is a known issue.

## The promises

[`check.py`](../../tests/promises) played [the 69 rounds of the last check](promise-check-da52e03c.md) on `67a41130`, with their arguments and seeds. It made 4,680,370 calls beside 1,438 faults.
Eight rounds ran at a time, beside the reproducers and two testers, at a load of up to 186. `farm`, `prompt` and `confirmed` followed one at a time, and the machine was not idle then either.

28 rounds passed and 41 failed. Of the 322 promises it observed 164, and **21 of those were broken.** No round lost or damaged confirmed data, and no node panicked.

| What clients got | Times | Promises |
|---|--:|---|
| The offset after an `O_APPEND` write is not that write's end. | 3,197 | C13 |
| A change that was under way at a takeover says `EIO`, in a job that is not barred. | 53 | R4 |
| `EIO` on a node that lives on. This kind is new since `c7713e51`. Those looked at fit a sync after a mapper's death, but the `model` scenes do not record the call, so it is not proven. [A later run does](a-torn-append-and-42-errors.md#eio-on-living-nodes). | 42 | F1, R4, D15 |
| Another node's fault adds over 0.1 s to a call in a node's own directory. | 38 | F19 |
| `fchmod` through an old descriptor goes by the old owner on a silent or dead node. | 29 | B9, B10, C10, F2, F3, F5, X3 |
| A killed job lives on for over a second. | 19 | F7, R1 |
| `check-disk` passes, and `mkfs` formats, an array that ties names to addresses. | 12 | O1, O11 |
| `getcwd` says `ENOENT` in a directory that another node moves. | 11 | F1, N4, R4 |
| A fresh mount frees nothing for a minute. | 11 | A4 |
| A recovery with `--rejoin` is not prompt. The three examples took 0.7, 1.6 and 3.0 s. | 7 | F16 |
| A lock on a directory excludes nobody on another node. | 7 | N6 |
| A `rename` of one name of a file onto another is refused. | 7 | N9 |
| A handle says `ENOMEM` on a node that is leaving. | 4 | F3 |

22 of the rounds had run on `c9afb105` before. One found [a ring's read that repeated its bytes](../bugs/a-ring-read-on-from-its-start.md#across-a-takeover).

## The earlier testers' reproducers

All 250 ran on `67a41130`, beside other work. Controls were not run.

| Cases | Outcome |
|---|---|
| 213 | The bug was not seen. |
| 2 | **It shows:** a takeover or an upgrade with many open files is slow. |
| 17 | No verdict: the programs in C, for which their runner crashes before it starts them. |
| 13 | No verdict. They are of the NFS gateway and, as far as they were looked at, ask for NFS 3, which is off. |
| 2 | No verdict, since the trigger is gone: a link in an overlay says `EXDEV`, and a busy job loses no write. |
| 1 | No verdict: `rm_frees_spared_files` with default journals found the machine too busy. |
| 2 | No verdict, and not traced: `killed_job_hangs`, and `stale_when_unplugged`, which ran out of time. |

## Not run

The 18 minutes, `scripts/soak`, LIO, and 200,000 new seeds. The ten minutes of takeovers last ran on `af4a1b37`.
