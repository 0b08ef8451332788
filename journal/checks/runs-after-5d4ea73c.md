# The runs after 5d4ea73c

What followed 5d4ea73c was work on speed, with the one verdict of death and the rest of the turns on LIO. This page lists what was run, what was not, and what comes next.

## The plan, and what came of it

| | Outcome |
|---|---|
| A backlog that feeds itself | [Ended](../decisions/slices.md) on one node. On separate machines [the paced farm no longer collapses](the-faster-system-on-separate-machines.md). |
| A hot directory that jams | [Ended in the simulator](../bugs/a-hot-directory-waited-for-its-owners-disk.md). No real run jammed on either build, so the jam of 256 machines is not shown to be gone. |
| The sweep's broadcast | [About 1.3 questions for a file](../decisions/broadcasts.md#one-round-for-all-ordinary-sweeps) at 256 and 1,024 simulated nodes. |
| A group lock | [Not built:](../decisions/cold-lookups.md#why-there-is-no-group-lock) a silent node would hold up files that it never used. Inodes now come with their locks. |
| Read-backs | [Fewer commits in a row](../decisions/waits-of-a-change.md) instead. Single programs gained nothing, and cold reads stay slower than in 0.2.0. |
| Deaths | [Dead keepers cost less](../decisions/what-untouched-files-wait-for.md). |
| Faster code | [Fat LTO](../decisions/one-unit-of-code.md) gains a tenth, and was taken out for its build time. |
| A third lost since 0.2.0, on one machine | [Traced to the watchdog's priority.](../bugs/the-watchdogs-weight-slowed-the-farm.md) A fix gained 53%, but gave stale reads, and was taken out. |
| One verdict of death | [In](../decisions/one-verdict.md), with the brief's 30 s ahead of the old 24 s of patience. The detector is no smaller, and the slowest crowd loses nodes sooner. |
| LIO | [Both bugs of the turns are fixed](the-turns-on-the-real-lio.md). The runs of 16 nodes were cut short. |

A tester (a model) found [lost data](../bugs/a-dead-readers-row-hid-a-files-creator.md) that 0.2.0 has too. It is fixed. [Its page](a-tester-on-the-faster-system.md) has two more finds that the new work had brought in, and that are mended.

## The hour of `torture` failed

It was begun twice with the manual's command, and [abandoned within three minutes](../bugs/renames-of-directories-queue-for-one-turn.md) both times. Builds left the machine no idle time, so its rate says nothing.
But the cause is the product's: renames of shared directories run one at a time. A third run, of the final code on a quiet machine, was abandoned as early, and also had four wrong errors on dying nodes. So 57 minutes of its faults have not been met.

## Whole runs of the tests

The first, at 15fd2419, passed all 1,564 tests on the real clock and both guests, and failed 9 of 1,275 simulated ones:

| | Cause |
|---|---|
| Six new tests that count round trips | They had passed by luck of their seed. A second reader (a model) found the two of cold lookups a little looser once mended: they no longer count a wait that asks for no lock. |
| A false `EIO` after two kills | [New](../bugs/a-sweep-put-a-job-at-risk.md), and fixed. |
| A buffered write was lost, with snapshots | [Old](../bugs/a-write-back-waited-for-a-dead-takers-deadlist.md), and only in test builds. Fixed but for a window of 0.4 s, which has no test. |
| A rack's recovery took 1.02 s of 1 | [Fixed](../bugs/the-last-of-three-dead-neighbours-was-asked-late.md). It now has 60 ms to spare. |

The second, at 82ef8c71, passed. Only pages and one comment have changed since.

The six new or changed tests that run among those on the real clock each passed 50 times with 30% of the processors' time taken away.

Four new tests were not seen to fail without their fix: those of a short write, of a change after a cut, of a batch's patience and of an owner's death. Nor was the one for a reset that a proved fence leaves out.

## Decisions

- **A saving that broke a promise was taken out,** though it had passed every test: changes that began without asking the disk.
- **A starved node's files can wait 24 s, where they waited 4.** Before, such nodes were fenced though they lived. A false fence ranks with a hang, and 24 s is within the brief's 30.
- **The turn of renames stays,** since without it `getcwd` gives wrong answers, which rank above waits.

## Seeds that fail, outside those of the tests

- With system calls, 88000043, 88000133 and 88001105 had a `rename` say `ESTALE` at 1d39d8a9, of 2,000. Without [slices](../decisions/slices.md) one did. They were not traced, or run again after [the fix of a like seed](../bugs/a-rename-gave-up-its-turn-in-an-outage.md#a-target-that-was-taken-for-the-source).
- Seed 3020 of 4,000 fenced a healthy node at 503a87a6, after a login that the disk held and a partition. It has been [fixed](../bugs/darkness-counted-from-the-last-heartbeat.md) since.

## Not run

- The hour of `farm`, on one machine or on several, and any fault on separate machines. More than 64 real nodes.
- The reports' scripts as a whole, `scripts/soak`, systemd, and the whole suite under starvation.

## What comes next

1. The turn of renames, and the rest of what fails the hour of `torture`. Then the watchdog's weight.
2. The wrong answers in [the open bugs](../../tests/known-bugs/rare.md), and the seeds above.
3. [What the verdict leaves](../decisions/one-verdict.md#what-is-left), and the runs on LIO that were cut short.
4. The hot directory and the verdict on 256 and 1,024 machines.
