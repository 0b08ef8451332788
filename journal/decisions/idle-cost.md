# What a node costs when it has little to do

**Problem.** At 8,000 operations a second in all, 256 nodes took 1.9 times the disk commands and 1.7 times the CPU of 64, for a bar
of 1.5. Much of that is each node's fixed cost. It may not be cut by noticing a death later, or by weakening the lease.

**What an idle node did each second,** by `strace` and the kernel's count of context switches, on 16 nodes:

| | Disk commands | Socket writes | Wake-ups | Now |
|---|---|---|---|---|
| The heartbeat, a look at the view's number, and a sign of life to two watchers | 20 | 20 | 10 | the same |
| The disk's answer to both | | | 10 | the same |
| Signs of life from the two that it watches | | | 20 | the same |
| The tick between two heartbeats | | | 10 | about 5 |
| The runtime's timer wheel, which wakes the process at a multiple of 64 ms before a timer that lies beyond it | | | about 16 | about 3 |
| The initiator's check on the target | | | 2 | the same |
| **Counted in all** | **20** | **21** | **68** | **50 to 52** |

Locks, the journal and the file system have no timer while idle. The wheel was the surprise: it is in no line of ours.

## Kept

- **Periodic work sleeps on a `timerfd`** (`env/src/alarm.rs`), which wakes the process once.
- **The tick between heartbeats is skipped if it could find nothing:** nobody will be overdue by then, and no acknowledgement
  is owed. In the simulator an idle node that loses power is suspected after 244 ms on average and 318 at most, against
  242 and 320 with every tick (600 seeds each).
- **The kernel is asked before a probe is sent.** With a light load most links carry a message every second or two, and
  each that found no answer to ride on cost a probe and its acknowledgement. TCP has long since said whether the bytes arrived,
  and `SIOCOUTQ` tells without waking anyone. A message that did arrive is probed for only after 5 s. One that did not is
  probed for after 300 ms at any size of cluster, where 256 nodes used to wait 1.2 s.

`farm` at 8,000 a second on one machine of 32 cores, for each operation, over 7 s after 12 s of warm-up:

| Nodes | | Messages | Socket writes | Disk commands | Wake-ups | Node CPU |
|---|---|---|---|---|---|---|
| 64 | before | 3.74 | 4.40 | 0.69 | 7.7 | 444 µs |
| 64 | after | 3.73 | 3.89 | 0.69 | 6.2 | 382 µs |
| 256 | before, two runs | 4.79, 4.81 | 7.79, 7.81 | 1.25, 1.25 | 13.2, 12.8 | 757, 696 µs |
| 256 | after | 4.74 | 6.00 | 1.22 | 10.4 | 638 µs |

The machine was busy with other work, so trust the counts more than the CPU. An idle node's CPU fell by only 4 and 11% in two
pairs of runs: the wake-ups that went were the cheap ones.

**The bar is still missed.** Both sizes lost a fifth of their wake-ups, so the ratios stay at 1.8 and 1.7. At 40,000 a second on
64 nodes there were hardly any probes to save, and little is to be expected.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Look at the view only now and then, and rely on peers to tell of a new one | up to 10 commands a second | That look is what bounds, at 100 ms, how late a cut-off node or one of more than 128 hears of a death, and what lets a holder serve without reading the disk. With none at all the ratio would be (1.22 − 0.32) / (0.69 − 0.08) = 1.5, and that is its limit. |
| A heartbeat every 200 ms | 10 commands, 20 wake-ups | 125 ms without one would no longer mean anything, so suspicion would come later, and less of the lease would lie ahead. |
| One watcher | 10 writes, 10 wake-ups | Two neighbours that die together would be found a round later. |
| `TCP_USER_TIMEOUT` in place of `SIOCOUTQ` | a system call for each quiet message | It ends the connection, and an overloaded cluster would then spend its time reconnecting. |
