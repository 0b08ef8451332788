# Deep paths that a node has not been down

**Problem.** The tail of `farm` is a node's first visit to an asset, six to eight directories deep. Each directory's id is found in the one above,
so their locks come one after another: [six wake-ups each](wake-ups.md), about 40 in all.

| option | |
|---|---|
| Longer timeouts in the kernel, for directories that never change | On paper, 10 s saves a sixteenth of all wake-ups and none on a first visit, and a change would wait 10 s for a dead node. |
| A gate at the root alone, with long timeouts below it | A working directory is not reached through the root, so a stopped node would give stale answers. |
| Fetch a small directory's files with it | A dead node would hold files that it never touched. That ranks above the p99. |
| **Fetch a *trail*:** the run of directories that hold nothing but the next | Whoever enters the first has nowhere else to go. The node that made them sends their ids with the first one's lock. |
| **Keep the locks that one node made in a row with the same keepers** | Requests for a trail, a walk or a batch of evictions then share their messages. |

`4796d81` has the last two behind switches in the environment (`X_CHAIN`, `X_SHIFT`). Three alternate runs on a quiet machine, with 10 s of warm-up:

| `farm` at 40,000 | p99 | of `stat` | nodes' cores |
|---|---|---|---|
| Neither | 4.74 / 5.05 / 4.86 ms | 4.99 / 5.31 / 5.12 ms | 14.4 / 14.8 / 14.7 |
| Trails | 6.66 / 4.06 / 4.03 ms | 6.59 / 4.00 / 4.00 ms | 15.3 / 14.6 / 14.5 |
| Both | 4.06 / 4.22 / 4.16 ms | 4.16 / 4.29 / 4.22 ms | 13.8 / 14.2 / 14.2 |

| flat out, while the host withheld two to five cores | scattered | together |
|---|---|---|
| `trees` | 34,422 / 43,328 / 48,291 | 42,112 / 52,259 / 53,127 |
| `farm` | 45,227 / 58,088 / 60,643 | 48,290 / 58,339 / 62,837 |

Trails take a sixth off the tail. Keeping locks together was expected to save a tenth of `farm`'s work and saves about 3%; it stays for what it does for `trees`.

**A trail can hold what the node never touches,** and then a death would stall it. As first built, a node that merely created a file beside an only
subdirectory held that for good. So a trail is followed only from a directory that is being read and has not changed for 3 s, takes no lock that is in
use, and is given back after 100 ms if nothing has entered it, or [later on a crowded farm](the-farms-tail.md#a-backlog-feeds-itself).

The ids travel with the lock, so they are lost when all nodes unmount. A trail is then found a step at a time, which overlaps the kernel's lookups but not the locks. [Readers have since come to make up for that](cold-lookups.md).
