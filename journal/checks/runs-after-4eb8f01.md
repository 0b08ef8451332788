# Runs after the fixes at the kernel boundary and for arrays

All are on machines of 32 cores. The code was frozen at `ae50688`.

## Speed

`4eb8f01` and `a518c78` in turn, 64 nodes, Linux 6.18, on a machine that ran nothing else. The commands were `allmend measure --case farm --case private --case hotdir --runs 3 -- --warm-up 3s -d 6s` and `allmend measure --fault kill --every 12 --down 3 --runs 3 -- --rate 20000 --warm-up 4s -d 12s`. The second gave `a518c78` a p99 of 27 / 23 / 25 ms. No run had a wrong answer, an error or a hung call, and `fsck` was clean after each.

| | `4eb8f01` | `a518c78` |
|---|---|---|
| `farm`, a second | 35,162 / 36,869 / 42,092 | 36,223 / 37,594 / 37,626 |
| `private` | 95,715 / 94,915 / 103,482 | 104,363 / 109,365 / 110,675 |
| `hotdir` | 6,555 / 6,589 / 7,817 | 7,791 / 8,048 / 8,443 |
| two killed at 20,000: longest wait, ms | 717 / 660 / 682 | 691 / 648 / 708 |
| the same, untouched files | 170 / 57 / 46 | 67 / 59 / 57 |

So the fixes cost the main job nothing that these runs can show. No change was timed by itself here, and the fixes after `a518c78` were not timed.

## `scripts/test`

It took 1,567 s at `4eb8f01`.

| Commit | Machine | Seconds | Result |
|---|---|--:|---|
| `c84c7ab` | new, quiet, Linux 6.18 | 486 | **12 tests failed.** Two more runs of the step `tests` failed 11 and 10. |
| `0faaba7` | shared, Linux 7.3 | 539 | All passed. |
| `0faaba7`, the step `tests` again | heavily loaded | | **One failed:** a test of upgrades took a log line for JSON. |
| `4445a83` | a clean clone, Linux 7.3 | | **One failed:** POV-Ray itself, on the local disk, in the render-farm example. |

Each change had passed the tests near it. The twelve were far from the changes that broke them:

| Tests | Cause |
|--:|---|
| 3 | The read gate's mark turned the kernel's `ETXTBSY` off. Fixed. |
| 3 | The trial in `mkfs` showed as a fence in the disk's counters. Fixed. |
| 1 | A lagging node stated a long lease. Fixed. |
| 2 | Their set-up waited for questions that a walk no longer asks. Mended. |
| 1 | Probably [tmpfs](../bugs/tmpfs-skips-names-in-a-listing.md). It was never reproduced. |
| 2 | [Linux 6.18](../bugs/two-tests-fail-on-linux-6-18.md). Open. |

POV-Ray's output was lost, and some thousands of runs beside the tests did not fail. Delays at twelve system calls, and pauses, found one way in which it does: it gives its own thread 3 s to start.
That is the likely cause, and not a proved one. The example now starts it again after that message alone, and shows any other.

The models end last, at idle priority. `check-paths` alone takes about four minutes.

## The simulator

With `--syscalls`, seeds 108,000,000 to 108,129,999 ran on `0faaba7`, and 70,200 more on `ae50688`. **9 of these 200,200 failed.** None of 15,000 plain seeds did.

| Seeds | What happens | What is known |
|---|---|---|
| 108015661, 108061225, 108163181 | A node's calls hang for good. | In each the disk has restarted, and then refuses that node's logins. The first two nodes had been fenced, and could not learn so. By reading, the fault `refuses_takeovers` gives a name to whoever logs in first after a restart, which can be the fencer. An array with a fixed access list would not. But peers know of the fence and could tell. |
| 108006063, 108176707 | A mapping shows zeros where there were bytes, while a truncate to nothing is under way on the same mount. | The model's fault: its write-back cleared pages that lay wholly past the new end, which `iomap_writeback_handle_eof` leaves alone. With that mended on `2f872a54`, both pass with the same trace. |
| 108010839 | A `splice` gives `EIO`. | "The kernel has not taken its size": a wait that now fails where it went on. The node's `stat` had lowered the size to 0 and slept on the splice's page, a late writer raised the size, and a truncate to 4,096 overtook the `stat`. That is [a fill that waits for a truncate that waits for it](../bugs/fill-waits-for-a-truncate-that-waits-for-it.md), which FUSE forces. |
| 108016483, 108055161, 108199547 | The checker's search runs out of time. | Undecided. |

With `ALLMEND_SIM=stalls,hot,new`, seeds 3001501 and 3001744 failed shortly before `c84c7ab`: zeros beside a truncate, and a false `EPERM`.
Neither could be made to fail again: both pass on `7b78c34`, `09dd2e4`, `e4198f4`, `6488afd` and `2f872a5`. The first resembles the model's fault above. With that mended, seeds 3,001,000 to 3,002,999 pass in that mode.

## Changes that had a second reader last

The judge's choice of the mount that lost a change, the names of the clients' records, the reading of JSON in the tests of upgrades, and the listing of tmpfs in one call were read and are as strict as before.

## Not run

The hour and the 18 minutes of `torture`, `scripts/soak`, the systemd guest, the installed packages, a node with a raised `fs.fuse.max_pages_limit`, and SCST.
`scripts/test-against-lio` passed its seven tests on LIO, reboots under load among them. It still exits with 1, since one test in its Linux 6.1 guest needs shared mappings.
