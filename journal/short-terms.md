# Letting go at once of what others will want next

**Problem.** After [void leases](void-leases.md), two stopped nodes of 64 still cost `farm` two thirds of the job time that they cost `ab92d23`, and the aim was a fifth. Reads and creates waited for
the fence in directories where the dead had changed nothing. Nobody had traced why.

## The trace

`crates/fs/tests/fs/farm.rs` runs the farm's load on 64 nodes in simulated time, with a lock for each directory as a kernel has, and lists every slow call. These are seconds of waiting after two nodes
are stopped, as the mean of six or eight faults. Single faults differ by a factor of two or three, by what the victims happen to hold.

| waits of over a second for | before | with 1 and 2 below | with 3 too | with a lull of 25 ms |
|---|--:|--:|--:|--:|
| `frames/` and `scratch/` themselves | 125 | 120 | 50 | |
| the kernel's lock on a directory, behind such a call | 25 | 12 | 8 | |
| appending to a log that the dead had followed | 63 | 13 | 18 | |
| following a log that the dead had written | 33 | 0 | 0 | |
| frames that the dead had just made | 10 | 14 | 18 | |
| all shorter waits | 31 | 24 | 29 | |
| **job time lost** | **285** | **181** | **120** | **91** |
| longest where the dead had changed nothing for 3 s | 3.05 s | 3.00 s | 0.65 s | 0.70 s |
| messages a second, with no fault | 56,400 | 57,300 | 60,500 | 65,400 |
| disk reads a second | 3,800 | 4,100 | 6,100 | 6,900 |

The guess had been half right. Even the coldest shot is changed every two seconds, so nearly all 400 directories were always held exclusively by somebody. But a third of the waiting was for logs, which
nobody had suspected, and a stall hardly spreads through locks at all: it spreads because each job soon makes a call that meets one.

## The changes

None touches the protocol. They decide only when a lock is downconverted unasked, which was always allowed at any moment.

1. **A query does not wait for a suspect.** A node remembered an owner until it heard otherwise, so it waited for the fence of one that had given the directory up long before. That was a plain bug. It now asks the lock's master.
2. **Logs are held briefly** (`inode/brief.rs`). A file that had not changed for 2 s is downgraded as soon as the writing stops. One that has changed between a node's last two looks at it is given back 50 ms after it is read.
3. **An owner's term ends at the first lull:** 50 ms without a change, or 16 commits if that is longer. So only the few directories that are busy all the time stay with one node. A term also ends when the owner's own programs have not changed the directory
   for 2 s. That saves no job time, since another node takes the same risk. It makes the promise one that a user can check: nothing waits for a node's fence in a directory where that node has only read.

## Options that lost

- **A lull of 25 ms.** The gain is within the noise of six faults, and the messages are not.
- **Readers give directories back too,** as followers do logs: 115 s against 120. No gain.
- **Few nodes own everything.** On paper, eight owners cut the mean loss for directories by a third, because most deaths then hit none of them. The deaths that do hit one stop the farm, and so does one owner's thread. It is a file server again.
- **Taking a silent owner's directory before the fence.** A stopped process may be one instruction from writing a block home, so its journal would need a registration of its own, which others could preempt and it could regain.
  That much exists for [multipath](multipath.md). But it may also have transactions in memory that change the directory together with its slot list and its files, and a redo journal cannot take one back. It would have to end its mount,
  after a pause that it is promised to survive. Not built.
- **Reading a silent owner's directory from its journal.** The job that lists a shot publishes to it moments later, and would wait then.

## On separate machines

64 machines of 2 cores with one node each, and one of 8 for the disk, about 2 ms apart. `scripts/silent-deaths` offers 40,000 operations a second to 256 jobs that wait for their calls, and strikes two machines every ten seconds, five times in each way.
A cut drops the machine's packets to its peers and its disk in its own kernel, and kills the process. The new code is `3dee70e` without the [owners' speed changes](directory-owners.md) beneath it, and `ab92d23` ran next on the same machines.
One of its 64 records was not collected. No answer was wrong, and no call failed or hung.

| range of five faults, `ab92d23` → new | stopped | cut | hottest owners stopped | hottest owners cut |
|---|---|---|---|---|
| Longest wait, s | 3.32–3.38 → 2.89–3.08 | 3.30–3.48 → 1.48–1.66 | 3.28–3.55 → 3.09–3.16 | 3.38–3.47 → 1.61–1.64 |
| Reading, creating, renaming or removing where the dead had changed nothing for 3 s, s | 3.1–3.4 → 0.42–0.73 | 3.2–3.3 → 0.57–0.73 | 3.1–3.3 → 0.57–0.65, once 1.16 | 3.0–3.4 → 0.51–0.72 |
| Untouched directories, ms | 243–370 → 241–301 | 269–337 → 214–276 | 258–309 → 243–263, once 1,035 | 276–328 → 170–281 |
| Operations in the worst second, thousands | 7–12 → 26–30 | 3–11 → 27–30 | 0.4–1.2 → 1.8–3.4 | 0.1–1.0 → 9–15 |
| Sum of waits over 100 ms, s | 351–452 → 48–74 | 381–565 → 39–61 | 638–667 → 536–598 | 662–705 → 206–255 |
| **its mean, new over old** | **16%** | **10%** | **86%** | **35%** |
| Job time lost in ten seconds as the bench reports it, mean, s | 714 → 433 | 769 → 448 | 906 → 869 | 945 → 520 |
| the first five of those seconds less the second five | 319 → 33 | 387 → 1 | 555 → 458 | 568 → 198 |

**This network is too slow for the bench's own figure.** A job has 15 ms for a step, which is a few round trips, so both versions lose 300 to 400 s in any ten seconds without a fault, and ran at 26,000 and 30,300 operations a second.
In its first half minute on the fresh machines the new one lost more, 808 s in the first ten against 380, for no known reason. Such losses were probably much of the "two thirds" too. Waits over 100 ms come to 4 s at most between faults, so their sum is the fault's.

The waits of 1.0 and 1.16 s came with a node that could not be reached just *before* the stop: they began up to 0.8 s ahead of it, and a survey was opened. One of `ab92d23`'s cuts is left out of the untouched row, since its victim's record is the missing one.

## On one machine

Here the bench's figure needs no correction: 64 nodes on 32 quiet cores keep up, and lose a second or so each second. The versions alternated, with one stop of two nodes in each run.

    allmend measure --fault stop --every 10 --down 4 -- --sequential --rate 40000 --warm-up 8s -d 14s

| | `ab92d23` | `a5c013e` |
|---|---|---|
| Job time lost, s | 567, 540, 553 | 83, 79, 64: **14%** |
| Operations in the worst second | 3,107, 4,217, 3,258 | 32,096, 32,315, 32,860 |
| Longest but for writes, where the dead had changed nothing for 3 s | 3.17, 3.34, 3.29 s | 626, 603, 614 ms |
| Untouched directories, ms | 289, 248, 236 | 248, 255, 182 |
| `private`, operations a second, with 0.00 messages each | 224,500, 228,900, 232,600 | 233,700, 234,000, 240,300 |

**What it costs,** against the commit before, in three alternating pairs. The first pair ran on a busy host.

| | before | after |
|---|---|---|
| `farm` at 40,000 a second: p99 of mutations, ms | 14.1, 6.6, 6.1 | 13.2, **8.5, 10.9** |
| p99 of all, ms | 12.2, 6.2, 6.0 | 11.0, **7.2, 9.0** |
| messages an operation | 2.5 | 2.7 |
| `farm` flat out, thousands a second | 69, 85, 87 | 77, 87, 85 |
| `hotdir` | 14.8, 16.0, 16.9 | 16.6, 16.3, 16.5 |
| `parents` | 72, 79, 81 | 78, 77, 78 |

So the job's first number was bought with 2 to 5 ms of its second. The likely cause is that a lukewarm directory is now fetched, and read from the disk, where an owner had it in memory. A downgrade that nobody has asked for carries no lock
value block; sending one would spare those reads, and has not been tried.

## What is still missed

- **The owners of the hottest directories.** Every job comes by the hottest shot within a second, and its directories have no lull. Their owner's journal decides what they hold, so the farm waits for the fence: 3 s for a stopped process, 1.5 s for a dark machine.
- **Untouched files** are at the bar, not under it: 301 ms once. 250 ms of that is the wait before a suspicion.
- **An append** still waits for a silent follower that has the log open, or has not yet seen it change twice. That was up to 2.9 s, in four faults of twenty.

## Checks

- A thousand pauses of 0.3 to 2.5 s, on `659ce27`: 820 leases were void, 4,167 changes ended while their sleeper slept, nobody was fenced and no answer was old.
- Twenty minutes without faults, on `3dee70e`, with 12 nodes at 3,000 operations a second while builds kept 32 cores at a median load of 58 (28 to 108): nobody was suspected or fenced, and no lease was void.
- The simulation passed 5,000 seeds, and 4,000 with the kernel's model. It reaches the owners' rare paths somewhat less often: an owner died between its commit and its answer 97 times in 3,000 seeds, and 113 times before.
