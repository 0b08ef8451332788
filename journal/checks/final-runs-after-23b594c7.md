# The final runs after 23b594c7

e24fddff is the final code: only pages have changed since. [One table](every-find-and-known-bug.md) says how each bug has ended.

**No hour has passed, and none ran on the final code.** The latest testers still found new bugs, and some ways to lose data still have a fix left to try.

## The runs

| Run | Commit | Outcome |
|---|---|---|
| [The hour on separate machines](the-hour-on-separate-machines-again.md) | 15f29581 | **Failed:** one short read at a kill, and three fences and many hung calls on two starved hosts. |
| [The hour of `torture`](the-hour-of-torture-at-23b594c7.md), on 20 cores beside builds | 23b594c7 | **Failed,** and was abandoned after 21 minutes. Renames hung. |
| Five minutes of it, on 32 quiet cores | e24fddff | No promise was broken, at 40,066 calls a second through 353 node failures. The longest wait was 13.7 s. It **failed** by 34 calls on untouched files that took 0.1 to 0.27 s. |
| The hour of `farm` on one machine | | **Not run** again. [At 2d18e68b](an-hour-on-a-starved-machine.md) it failed as all nodes left, and [that fix](../bugs/a-stall-cost-a-node-its-path.md) is shown only in the simulator and on small clusters. |
| `.ci/run` from a clean clone | e24fddff | Passed. |
| The real-clock suite, with 30% of the processors' time taken away | e24fddff | The first of two runs passed all 1,638 tests. **The second failed two,** which are [open](../bugs/a-repeated-rename-was-missed-under-starvation.md). |
| The two tests that once failed CI by chance, starved | e24fddff | Each passed 100 times of 100. |
| `tests/promises`, six nodes, three rounds | e24fddff | **Failed** five of the 57 promises that it reached, in 970,099 calls and 88 faults. See below. |
| `scripts/test-against-lio` | e24fddff | Passed. |
| `scripts/test-under-systemd` | e24fddff | Passed. |
| `scripts/soak` | | **Not run.** |
| [A rolling reload from 0.2.0, and its crashed volumes](upgrades-and-tools-at-23b594c7.md) | 23b594c7 | Both held. Later code has only the suite's tests of those. |
| [A tester's record against the promises](a-record-of-requests-at-23b594c7.md) | 23b594c7 | Six finds, and no confirmed write lost. **It was not repeated in full after the last fix.** |
| [What the fixes cost](speeds-at-f79cf607.md) | f79cf607 | `farm` is no slower than in 0.2.0. A long cached read on another node takes 60% longer. |

The two local hours need the whole machine, as do the fixes' builds and tests. `torture`'s was tried first, since it had never run whole. Giving it 20 cores beside the builds was a mistake: it made a quarter of its rate.

`tests/promises` lost no confirmed data, and had no stale read. It did not run its scenes. What broke is of kinds that the known issues list, though no case was traced:

| Promise | Times | What |
|---|--:|---|
| C13 | 841 | The offset after an append |
| F3 | 88 | `EPERM` for a read or a mapping on a dying node |
| F7 | 9 | A killed job lived on for 1 to 7 s during a fault |
| F1 | 3 | `EIO` from `fsync`, after a node with writable mappings had died |
| F19 | 3 | A call in a node's own directory waited up to 0.8 s for a cut between two nodes |

## The reproducers

All 342 of the finders' programs that can be started ran once on e24fddff, on a busy machine: **6 fire, 42 give no verdict, and 294 show nothing.** Their controls were not run, nor the cases that need another kernel, or `--writable-mappings` added.

- Two fire since a read through the page cache may mix with a write. The others are a far node, `--confirm-within` on an old kernel, a slow disk's slow fence, and an overlay's upper layer, which is refused.
- 39 gave no verdict at 23b594c7 either, and [the table](every-find-and-known-bug.md#the-older-reproducers) says why.
- Three more could not set up in time. Run again side by side under load, they could not at 23b594c7 either.
- The killed writer behind a live reader no longer shows, nor did the slow takeover of 100,000 open files.

## Testers

Three testers (models) began with 23b594c7: on [requests](a-record-of-requests-at-23b594c7.md), [upgrades and tools](upgrades-and-tools-at-23b594c7.md), and [clients](clients-and-programs-at-23b594c7.md). Two more tried [the fixes](a-tester-on-the-fixes-at-15f29581.md) and [those of the gateways](second-readings-and-gateways-after-23b594c7.md), and one of them read every changed test.

**Several fixes brought new bugs,** of which three lost data. Those three are mended. These prices stay:

- Over SMB, an `flock` can outlast a child that inherited it, and a replaced file's other names give errors while it is open there.
- A writer on a full thin disk waited for 21 to 24 s in a debug build, where 23b594c7 took 13 s in a release build.

No tester has tried the successor's patience with an unreadable journal, the rule for narrow links, or the end of a livelock among stalled requests.
That livelock and one false `ESTALE` have only a seed of the simulator for a test. The test of the thin disk's writer passes without its fix too.

## What comes next

1. [The trash can still go](../bugs/the-trash-went-for-spared-files.md) if a fenced node stays away. On a full volume 0.2.0 kept it.
2. The ways to lose data over NFS and SMB, in [the known issues](../../docs/known-issues.md).
3. [The queue of renames](../bugs/renames-of-directories-queue-for-one-turn.md) under overload, and [the two tests that fail when starved](../bugs/a-repeated-rename-was-missed-under-starvation.md).
4. Both local hours, on a machine that does nothing else, and `scripts/soak`.
5. `sweep::in_a_crowd` is near its limit, and `waits::in_a_shared_directory…` fails with `ALLMEND_SIM_SHIFT=3`. Neither is traced, so a change that shifts the simulator's traces can fail them.
