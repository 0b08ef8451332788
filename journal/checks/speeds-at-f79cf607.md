# What the fixes since 0.2.0 cost

Release builds of 13624fb9 (0.2.0) and of f79cf607 took turns, three times each, on a machine of 32 cores that did nothing else. Every mount had `--rejoin`, and the newer driver ran all of them.
The host withheld 53 to 110 core-seconds of each older run, and 115 to 210 of each newer one. No run of Allmend had a wrong answer, an error or a hung call.
After f79cf607 only the trash's rules, one condition of the locks and the gateways have changed.

[The manual](../../docs/performance.md#figures) has each figure of the newer code, with the commands. These are the medians.

| | 0.2.0 | f79cf607 | |
|---|--:|--:|---|
| `farm` flat out, operations a second | 48,300 | 52,000 | The ranges overlap. |
| Two nodes killed: the longest wait | 0.68 s | 0.48 s | |
| The same for untouched files | 0.10 s | 0.10 s | |
| Two nodes stopped: the longest wait | 3.2 s | 0.56 s | |
| The same for untouched files | 0.11 s | **0.33 s** | Not traced |
| Unpack 1,500 files | 7.4 s | 4.3 s | |
| Compare them on another node | 0.88 s | 0.89 s | |
| Write an EXR | 3.7 s | 3.3 s | |
| Read it on another node | 0.95 s | 1.0 s | |
| Write and sync 1 GiB | 2.7 s | 2.4 s | |
| Compare that on another node | 1.6 s | **2.6 s** | We take it for [the page cache's second copy](../decisions/cached-reads.md). |
| Append 20,000 lines | 13 s | 6.1 s | |

0.2.0's runs were:

| | Runs |
|---|---|
| Killed, s | 0.65 / 0.73 / 0.68, and 0.097 / 0.078 / 0.10 for untouched files |
| Stopped, s | 3.2 / 3.3 / 3.2, and 0.091 / 0.11 / 0.16 |
| The seven programs, s | 7.4 / 7.3 / 7.4; 0.85 / 0.88 / 0.99; 3.6 / 3.7 / 3.9; 0.95 / 1.1 / 0.86; 2.6 / 2.8 / 2.7; 1.5 / 1.7 / 1.6; 13 / 14 / 13 |

An hour earlier, on another machine, 0.2.0 unpacked in 4.9 to 5.1 s and 23b594c7 in 4.1 to 4.6 s. So that gain is smaller than it looks here. The other programs and the kills differed as above.

**Mounts without `--rejoin` were not compared.** They pay more, since [each change now waits for the disk](../../docs/performance.md#what-buffering-gains).
