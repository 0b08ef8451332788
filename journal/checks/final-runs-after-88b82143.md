# The final runs after `88b82143`

Each as it came out. [The speeds](speeds-at-44f2f2c2.md), [the testers' runs](testers-after-88b82143.md) and [the run on 64 machines](where-the-time-goes.md) have files of their own.

## The hour of `farm`: failed, and ended after 13 minutes

    allmend measure --rejoin --slots 80 --fault kill,stop,leave --every 13 --down 5 -- --rate 40000 --warm-up 0s -d 1h

A release build of `44f2f2c2`, with 64 nodes, 200 TB and journals of 256 MiB, on one virtual machine of 32 cores and 62 GiB. It took no snapshots, since a release cannot.
Flat out, that machine made 54,000 operations a second just before. Another one had made 45,000, and was swapped for it.

| | The host withheld | What happened |
|---|---|---|
| The first 8 s | | From cold, calls waited up to 2.5 s. |
| Until 165 s | Under one core for two minutes | The rate held through 12 rounds of faults. The longest waits after them were 0.4 to 1.0 s, or less. |
| From then on | 2 to 7 cores | The load fell behind, and never caught up. It made 37,200 a second over the whole run, and waits from the due time reached 185 s. |

42 nodes each were killed, stopped and unmounted. No answer was wrong, and no call failed. The driver had grown to 10 GB ([why](../decisions/slices.md#the-drivers-10-gb)), so the run was ended before memory ran out. There was no audit and no `fsck`.
The largest nodes had 700 MB with a cache of 512 MiB, which is just over the third that they may add.

**What it shows.** On 32 shared cores the brief's rate leaves a quarter to spare at best, so a busy host is enough to fail it. In the backlog the cluster did not collapse: it made about 55,000 a second at the end.
It does not show that the rate holds for an hour on a machine that is large enough.

Three runs of 170 s with the same faults, [on a quiet machine](speeds-at-44f2f2c2.md), held the rate and ended with a clean `fsck`.

## The other checks

| Check | Commit | Result |
|---|---|---|
| `scripts/test-against-lio` | `df97a978` | Passed. One test in its guest of Linux 6.1 took 12 minutes of real time. |
| `scripts/test-under-systemd` | `d36de634` | Passed, under systemd 252. |
| `scripts/test`, beside other work | `8f3e9ccc` | Two tests failed: [a false `ETXTBSY`](../bugs/an-abandoned-read-ahead-said-etxtbsy.md), and the takeover of 150,000 inodes, which ran out of time. |
| The same, ended half way | `df97a978` | Three failed: `fsx` ran out of time, and [two tests had races of their own](../decisions/running-the-tests.md#tests-that-had-won-a-race). |
| The same, with the steps in their new order | `d36de634` | One failed, since it took the new `crates/README.md` for a crate. |

Four of these six have a fix of their own. The two that ran out of time had about a third of the cores withheld. They took 90 and 61 s in the last run, and their limits are unchanged.

## Trials that did not land

| Commit | What it has |
|---|---|
| `cf8adda1` | Large writes in pieces, longer polling, and dropping what a stream has passed. [None gained anything.](../decisions/round-trips-of-a-write.md) |
| `cae56a4c` | The tracer for [the timeline of a death](../decisions/what-a-death-costs.md). |
| `e0e165b6` | The counts of [requests and messages by their cause](../decisions/cold-reads.md). |

**Not run:** the hour of `torture`, `scripts/soak`, and the guests' list on Debian's newest kernel.
