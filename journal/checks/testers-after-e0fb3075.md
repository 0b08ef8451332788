# What a tester found in the fixes since `e0fb3075`

A tester (a model) that wrote none of the code had under an hour, Linux 7.3 and eight cores of a machine whose load was 30 to 140. Its own clusters had two to five nodes, and jobs ran as ordinary users.
It used `quick` builds, and for its first runs a debug build from just before `429140a5`. That commit was the branch with cached reads before it landed.

**No confirmed data was lost, no `read` gave a stale or invented byte, no job went on after losing a lock, and no node panicked.** One find was a regression that mattered, and it is fixed.

## Finds

| Find | At `e0fb3075` | Its end |
|---|---|---|
| With `--rejoin`, one kill of a node killed a job that only streamed a file by `read`, if another node meanwhile appended to it (5 of 6 kills), replaced it by `rename` (5 of 6) or changed its mode (4 of 6). | 0 of 6, for the append | Fixed by `09165964`. Then 0 of 12 for the `rename`, and 0 of 118 readers over 22 kills, pauses and cuts with appends. A mapping beside them showed no old byte. |
| With node and watchdog both stopped, `sendfile` and `splice` give old bytes and an old end. So they do on a plain mount once both are killed. `read`, `fstat` and `lseek` wait or fail. | The same | Open. The [known issues](../../docs/known-issues.md) now name these two calls beside mappings. |
| With both stopped past the fence, a successor kills an idle job that had only read a file that has changed. | It goes on | [Documented](../../docs/rejoining.md#which-jobs-fail) |
| On a plain mount, a `read` that is under way at the fence can return short, and not fail: 6 reads in 6 long cuts, among 70 jobs. | Not compared | Documented by `c543b9f8` |
| On a default mount, SQLite accepts `pragma journal_mode=wal`, and then says "disk I/O error". | WAL works | The refusal is meant. `c543b9f8` documents the way back. |

The first showed in 1 of 17 kills under a light load. `tail -f` missed it in 34 faults, probably since it seldom has a fill under way. A reader that streams nearly always has one.

## What ran

"Readers and lockers" is the tester's own checker. Writers append, overwrite, save with `O_TRUNC` and publish by `rename`. Readers use `read`, `sendfile` and mappings, and compare each answer with what had been confirmed before their call.
It was not tried against planted bugs, but it did report the old bytes of a frozen machine's mapping. "Twins" is an earlier tester's checker, which compares each call with tmpfs and runs git, tar, rsync and gcc.

| Commit | Checker | Calls | Faults | Outcome |
|---|---|--:|--:|---|
| Debug build | Readers and lockers, `--rejoin`, 4 runs | 182,108 | 54 | The first and third finds, and the frozen machine's mapping, which is a known issue |
| Debug build | Twins | 85,322 | 19 | Two appends in doubt; four holders of contended locks killed |
| `429140a5` | Readers on plain mounts, 2 runs | 288,502 | 39 | The short reads |
| `429140a5` | Readers and lockers, reloading from `e0fb3075` | 73,013 | 11 | No error |
| `429140a5` | 25 ways to hold a lock in a shell or in Python, and 17 to be near one, 6 runs | | 6 and more | Each loser was stopped, and each lock that nobody took came back. Two bystanders lost theirs when another node was reloaded meanwhile, as documented. |
| `429140a5` | 21 scripts of real programs, through two nodes | | 0 | As at `e0fb3075`, but that WAL and a shared mapping through `O_RDWR` are refused |
| `74518523` | `tests/promises --scene rejoin`, no writable mappings | 111,946 | 24 | **Fails,** in four ways that the known issues list: offsets after appends (95), changes in doubt (9), `ENOENT` from `getcwd` in a moved directory (2), space that is kept for a minute (1) |
| `74518523` | An earlier tester's check of linearizability, with a quota and a trash | 52,155 | 22 | No wrong answer. **Fails** for the refused `FALLOC_FL_ZERO_RANGE`, and for a killed job that lived 2.6 s in a cut. Twelve aimed kills at `d4e94b9f` did not repeat that. |
| `1897d99c` | Twins on a full volume of 2 GiB | 84,280 | 31 | **Fails,** since twins expect no `ENOSPC`. Also 8 `ESTALE`, which fit unlinked files that a full volume frees at a fence, but were not traced one by one. No wrong byte. |
| `1897d99c` | Twins, reloading from `e0fb3075` | 89,358 | 13 | No error |
| `d4e94b9f` | Readers, and holders of uncontended locks, with a quota and a trash | 118,576 | 22 | No error, and no job killed |
| `d4e94b9f` | Readers, under kills only | 101,054 | 33 | The same |
| `d4e94b9f` | `allmend torture --rejoin --quotas --trash`, 90 s | 340 jobs | 47 successors | Passes |
| `d4e94b9f` | `tests/promises --jobs streams,series,saves`, no writable mappings | 100,360 | 15 | Passes |
| `d4e94b9f` | `tests/promises --scene bad-sectors`, the same | 163,553 | 14, and 16 bad sectors | **Fails,** only for offsets after appends (214) |
| `d4e94b9f` | Four kinds of change on a plain mount, whose node is killed | 6,070 | 12 | None that had returned is lost. `e0fb3075` loses 46,070 of 65,264. |
| `d4e94b9f` | Cached reads and a mapping of a file with one damaged block | 2,048 blocks | 1 | Only that block fails, as at `e0fb3075` |

A first try at reloading never left the old program, since the tester had not replaced its file. It is not counted.

## Earlier testers' reproducers

The 19 for the open wrong answers, the takeovers and the operator's files showed nothing on default mounts, in the debug build and at `d4e94b9f`. Six of them end at the refusal of a writable mapping.

All 256 ran at `74518523` with `--writable-mappings`, so that the older ones had their subject. Nine showed their bug, and 22 gave no verdict.

| Cases | Outcome |
|---|---|
| 3 | Fire, as at `e0fb3075`: the limit on slots, a far node that slows all, and a stopped node that gets no successor. |
| 2 | Fire: a takeover of very many open files took 22 and 28 s. That is on record for `e0fb3075` too, and was not timed again. |
| 3 | Fire only with that option, and are known issues: two of LMDB, and `syncfs` without a loop device. |
| 5 | Need an overlay's upper layer, which is refused. One counts that as its bug. |
| 8 | Expect a job to lose a lock that now comes back, or to be barred where it is now killed. They pass at `e0fb3075`, and **no longer test anything.** The reasons come from reading them. |
| 4 | Act as an old kernel, which refuses the option. Without it, at `d4e94b9f`, three pass. One fires as at `e0fb3075`: such a mount ignores `--confirm-within`. |
| 4 | Lack a module or an older build, or fail in their setup at `e0fb3075` too. |
| 1 | Found the machine too busy. It passes on a default mount at `d4e94b9f`. |
| 1 | Held, and then did not exit. So it does at `e0fb3075`. |

## Not tried

The gateways, snapshots, several LUNs, the guests' kernels, damage to the table of bad sectors, and the refusals of arrays and of single-user mounts. Nothing aimed at the sharing of fetches.
The scene `sums` needs writable mappings, and did not run. Nothing here is a test of scale or of hours.
