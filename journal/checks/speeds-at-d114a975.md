# Speeds and checks at `d114a975`

`3a8d578a` and `d114a975` in turn, three times each, with `--rejoin` and 64 nodes on 32 cores that ran nothing else. The host still withheld processors, and that decides much.

| Pair | Withheld, core-seconds | `farm` flat out, operations/s | Two nodes stopped at 40,000/s: longest wait, s | For untouched files, s |
|--:|---|---|---|---|
| 1 | 39, 59 | 49,300, 48,700 | 5.1, 14.4 | 5.1, 10.2 |
| 2 | 7, 14 | 58,500, 55,000 | 3.5, 3.9 | 0.37, 3.9 |
| 3 | 3, 1 | 60,400, 60,100 | 3.6, 0.56 | 0.51, 0.16 |

Each cell has the old code first. No run had a wrong answer, and `fsck` was clean after each.

- **The rate is level,** though an operation takes 5.7 requests of the kernel in place of 5.0. Lookups without timeouts are the likely cause. By themselves, on fewer nodes, they [cost 0.16](../bugs/a-thread-that-runs-late-undoes-news.md).
- **Early fences by themselves** took a stop from 3.3 and 3.6 s to 0.50 and 0.51 s, and a kill from 0.79 and 0.93 s to 0.59 and 0.60 s. That was `9ef21e31` against a trial of `d171bf9c`. A third pair, on a busy host, had over 5 s.
- **Near saturation a backlog hides that gain.** In all, three of six runs with early fences waited 3.9 s or more at a stop. That backlog has not been traced.
- Receipts, retained locks, turns of renames, LUNs and snapshots were not timed by themselves on this machine. `d114a975` lacks the last changes to growing files, which slowed shared logs by 10 to 35% in noisy runs.

MooseFS was not run again.

## The promises, on plain mounts

`tests/promises/check.py --nodes 5 --seconds 70 --rounds 3`, with a test build of `bf9cbcf5` on a starved machine. It fails, for these:

| Times | What | Promise |
|--:|---|---|
| 537 | The offset after an overtaken append, which [only Linux can mend](../bugs/append-went-by-an-old-size.md) | C13 |
| 4 | A killed program lived on for up to 3.7 s while the disk stalled | F7 |
| 2 | `getcwd` said `ENOENT` | F1, N4 |
| 1 | A call in a node's own directory took 0.35 s beside a cut | F19 |

## Not run

The two hours, `scripts/soak`, the newest kernel's whole list, LIO, systemd, and deaths at 95% full on 64 nodes.

## Afterwards

One round of `--jobs cells,maps --mount-with=--rejoin` on nearly the last code had no hang and no wrong answer. But `df` showed 951 blocks too few once everything had been removed.

That was no leak. A run on `88b82143` with 4 nodes and 20 s of load printed the shortfall every 5 s: 861 blocks until 55 s, 416 at 60 s and none at 65 s. `fsck` was clean before and after.
The blocks were those of the removed files, which the last mount [spared](../../crates/fs/src/space/spared.rs) for a minute, since the other slots' last tenants had died with `--rejoin` (promise F20).
The check waited for that minute only in the scenes that rejoin, and gave up after 30 s with `--mount-with=--rejoin`. It now waits in both, and still reports the delay under A4.

## At `eb5eb096`

The same method, against `3a8d578a`. The small writes are on two nodes: 5,000 by `dd`, and 5,000 lines by `echo`.

| Pair | Withheld | `farm`, operations/s | Two stopped: longest wait, s | Untouched, s | Writes of 4 KiB, MB/s | The lines, s |
|--:|---|---|---|---|---|---|
| 1 | 8, 6 | 49,700, 54,300 | 3.2, 3.5 | 0.26, 3.5 | 8.0, 8.1 | 2.8, 3.2 |
| 2 | 1, 2 | 65,900, 59,500 | 3.4, 1.0 | 0.26, 0.92 | 7.7, 7.9 | 2.9, 3.1 |
| 3 | 2, 2 | 60,200, 58,100 | 3.4, 1.0 | 0.22, 1.0 | 7.8, 8.2 | 3.1, 2.8 |

**This is worse than `d114a975` on a quiet host:** a stop costs 1.0 s and not 0.56 s, and untouched files wait four times as long as at `3a8d578a`. `farm` is 4 to 10% slower in the two quiet pairs.
The changes between those two are to growing files, to renames of open files and to the turn. [It was traced later](../decisions/what-a-death-costs.md). No run had a wrong answer.
