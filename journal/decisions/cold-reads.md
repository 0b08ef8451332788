# The requests and messages of a cold read

## The problem

`farm` on 64 nodes took 5.7 requests of the kernel for an operation, where `e0fb3075` took 4.8, and about 2.5 lock messages. Earlier trials priced a tenth of a message at about 2.4% of the rate, and a tenth of a request at under 1%.

Counts are for 100 operations, and but for [the last timings](#on-64-nodes) of 8 nodes with `--rejoin`, flat out from cold, on four cores of an overloaded machine with Linux 7.3. Each is one run. A faster run warms its caches sooner, so differences of a twentieth mean little.

## Where the further requests come from

| | `e0fb3075` | now |
|---|--:|--:|
| All | 461 | 536 |
| `GETATTR` | 102 | 184 |
| `GETXATTR` | 139 | 148 |
| `LOOKUP` | 85 | 79 |
| `READ` | 23 | 12 |
| `FLUSH` | 28 | 28 |

A build that counted causes found 27 `GETATTR`s for [cached reads](cached-reads.md), which save the 11 `READ`s. The other 55 or so follow a lookup, [whose reply may give no timeout](../bugs/a-thread-that-runs-late-undoes-news.md#a-timeout-that-starts-late):
35 for directories that are new to the kernel, and the rest for files. `FLUSH` has not changed.

**None of them was taken back.**

| Idea | Verdict |
|---|---|
| A timeout in a lookup's reply, since the parent's gate closes with the lease | Stale. The late thread may be opening the inode with `O_PATH`, or entering it, and its next `fstat` passes no gate. |
| The same, and the watchdog has the kernel evict an inode (`evict_ctr`) | It looks exact if the eviction comes before the expiries, and would save about 50. It needs an inode to spend for each lapse that does not keep the mount busy, a probe, and the rules for a first reply again. Not built. |
| Fewer `GETXATTR`s for directories | The kernel forgets an ACL whenever it asks for the attributes. So six in seven go only with the `GETATTR` before them, and those only with a longer lease. |
| A long timeout at first sight, if a directory's `ctime` is 3 s old | Built. It saved 2.4 renewals and their ACLs, but the node's own `stat`s, which end long timeouts, rose from 1.2 to 2.4, and each takes a thread. Taken out. |
| `FOPEN_NOFLUSH` for readers | A `close` must end its process's `fcntl` locks, and only `FLUSH` tells of it. |

## Lock messages

A lock that nobody has to give up takes four messages, and hardly any two calls share one. So what counts is the number of *waits in a row*. A cold asset had up to five: its set, its kit, its item, the item's [trail](trails.md), and the file.

| Change | By itself |
|---|---|
| **A small directory's value tells of its entries' trails.** An item and its trail are then asked for together. | With `--scale 0.2`, 2.6 trails shared their item's wait, and 2.2 of those its keepers, which saves four messages each. At full scale only 0.4 did. |
| **No guess among logs.** Two misses had fetched up to 128 files of the same creator, and each writer then had to take its lock back. A missed file that is written long after its birth, or that this node holds exclusively, now ends the guess. | Files fetched in vain fell from 9.8 to 4.1, and with `--scale 0.2` from 11.2 to 0.9. What is left are logs that nobody has written yet. |

Together, with `--scale 0.2`, messages fell from 206 to 172, in a run that was also a fifth faster. At full scale they fell from 276 to 254, with a third more operations.

We suppose that the trails were missing at full scale because that machine took over 2 s to fill each kit. Its creator then registers the lock, and a later downgrade that nobody has asked for sends no value.
It could send one under the epoch of its grant. That was not built. A tree whose creator has gone has no trails either way.

## On 64 nodes

`88b82143` in turn with both changes and [the gathered sweeps](broadcasts.md#a-sweeps-question), on 32 quiet cores: release builds, 5 s of warm-up and 10 s measured. They were not timed one by one.

| | before | after |
|---|--:|--:|
| Operations a second | 47,644 / 53,813 / 57,350 | 59,096 / 61,838 / 58,004 |
| p99, ms | 35.8 / 24.3 / 22.0 | 22.0 / 20.2 / 21.8 |
| Longest wait, ms | 93 / 84 / 93 | 96 / 58 / 107 |
| Messages | 297 / 282 / 278 | 225 / 220 / 225 |
| ... of locks | 214 / 206 / 203 | 167 / 164 / 168 |
| ... of sweeps | 26 / 23 / 22 | 2.4 / 2.4 / 2.6 |
| Shared locks of files asked for | 24 / 24 / 25 | 17 / 17 / 17 |
| The kernel's requests | 582 / 579 / 579 | 576 / 572 / 575 |

The medians differ by 10%, but the best run before and the worst after by only 1%. Trust the counts.

## Shorter grants: not built

A trial in which the first keeper granted shared locks alone gained 14 to 20%, and is unsound. The rule for any sound form is that two deaths make no untouched file wait for a lease.

| Design | Messages | Verdict |
|---|--:|---|
| Keys that are open to all readers, or a reader listed for a run of 64 keys | 2 | If the first keeper dies with another node, the successor must take that node for a reader of files that it never touched. |
| A grant that lapses after 30 ms unless it is confirmed | about 3.5 | On 64 nodes a pair has seven grants a second, so confirmations find no company. And pages and names rest on a lock, not on a time. |
| **The holder is the third copy** | 3, and a lazy copy | The one to build, for about 0.35 messages an operation. |

In the last, the second keeper delivers a shared grant, unless it is for the first or the second keeper itself. The third hears of it lazily. A successor seals the first or the second as today.
If both are silent it seals the third, and has every other member report, as in a rebuild. Those two need not, since all that they hold has passed the third. So two deaths wait for no lease, and three may.

It needs a feature, since a successor of an earlier release would believe the third keeper's table, and a new rule in `tools/models/check-keepers`. It also costs something: a detour that skips both keepers takes a census.
And without `--rack`, the loss of an eighth of the nodes makes one partition in 64 wait for the replays, where it is now one in 512.
