# What a change of a shared directory costs, and what cold caches do

**The problem.** `farm` on 64 nodes with `--rejoin` made about 57,000 operations a second, and the aim is 100,000. Frames, logs and scratch files were thought to take half of the time, mostly in the node's own code.
**That was wrong, and the aim is missed:** the two changes below gain 1 to 8%.

*Busy* figures are from four cores of a machine with a load of 100 to 250 and Linux 7.3. Builds were compared there by running their clusters of 8 nodes at the same time and rate, and counting the event loops' processor time.
That repeats within about 4%, but the clusters begin up to some seconds apart. *Quiet* ones are from 64 nodes on an idle virtual machine of 32 cores.

## Where the nodes' time goes

Busy, `farm --scale 0.2` on 12 nodes, without LTO: 466 µs an operation, of which 324 are outside the kernel.

| | Share | |
|---|--:|---|
| `LOOKUP`, `GETATTR`, `GETXATTR` | 19% | Without their replies |
| What every request passes | about 16% | Reading it, its boxes, the records for a successor, the meters |
| Sends and receives, in the kernel | 14% | |
| Messages, in the node | 13% | Mostly locks |
| Replies | 8% | |
| Sleeping | 6% | |
| The journal, and the iSCSI client | 6% | Without their system calls |
| **Creates, writes, renames, removals, owners' updates and sweeps** | **4%** | |
| The allocator, within all of those | 6% | No function of ours has a third of that |

A quarter of the samples in the program lie in the first 16 bytes of a function, and most of the other peaks are first loads of a line. So the node waits for memory, and what counts is how many lines an event touches.

## One publish, and one removal

With `--rejoin`, in a directory that another node owns. The counts are by reading. A commit is a write and its read-back, and each message and command wakes a process at both ends.

| Step | Commits | Other commands | Messages | Blocks copied | The least |
|---|--:|--:|--:|---|---|
| Before each of the three changes, unless such a read was answered within 4 ms | | 1 read | | | None after the first |
| Create: the inode, with a prepared link | 1 | | | A new inode, the ledger | The same |
| ... the owner adds the name and a receipt | 1 | | 2 | The root, and two leaves | The same |
| ... the link is resolved | 1 | | | The inode, the ledger | With the next commit |
| Write | 1 | 1 write | | The inode twice, the ledger | The same |
| Close | | | | | |
| Rename: the owner moves the name | 1 | | 2 | The root, and three leaves | The same |
| ... the file's `ctime` | 1 | | | The inode | With the next commit |
| The checkpoint, within a second | | 2 for each run of blocks | | | |
| Removal: the name, and the file's lock | Up to 2, at its holder | Up to 2 | About 8 | The inode, as it arrives | The same |
| ... prepare, update, resolve | 3 | | 2 | As for a create | 2 commits |
| ... freeing, in a later sweep | Shared | The tombstone's 2 | Shared | The inode, the ledger | |

So it is 9 commits where 6 would do. Copying blocks is 0.2% of the nodes' time, sealing and verifying them 0.4%, and building commits 0.3%. All copies together are 2%, and the clock 1.3%.
A create takes about 170 µs at its node, and an update 50 at the owner. **What makes these calls dear is their commands, messages and requests.**

## Kept

| Change | By itself |
|---|---|
| **The event loop uses its freed blocks again first** (`cli/src/heap.rs`). mimalloc goes round a whole page before it does, so each allocation missed the caches. | Busy, µs an operation: `farm` 850 became 781, and at a lower rate 1,093 became 1,055. `mixed` 1,518 became 1,426, and `parents` 778 became 733. `hotdir` stayed at 1,540, and `private` went from 1,309 to 1,336. No count changes. |
| **A commit stands for the read before a change.** It counts from when it was sent, so an answer that has waited in a paused node's socket passes for nothing. The form that stayed takes any command. | Disk reads an operation. Quiet: `farm` 0.60 became 0.55. Busy, 200 a second: `hotdir` 4.15 became 4.01, `parents` 2.17 became 2.04; `mixed` 3.54 and 3.50, `private` 2.95 and 2.99. |

Both together, quiet, in turn:

| | Before | After |
|---|---|---|
| Operations a second | 42,002; 54,701; 56,899 | 48,587; 58,800; 57,684 |
| The nodes' µs for each | 576; 446; 434 | 475; 417; 426 |
| Requests, messages and commands, in the last pair | 5.73, 2.63, 0.97 | 5.74, 2.65, 0.93 |

The host withheld processors in the first pair, so leave that out.
The first change [had been tried](the-farms-tail.md#not-kept), and seemed to gain nothing. That measure was the time in programs over the time in the kernel, and here both fell.

`scripts/build-tuned` had trained without `--rejoin`, so the code that every request of such a mount passes was built as cold. It now trains with it. Busy, `farm`, once: 1,055 µs became 843, all of it outside the kernel. The old training was not compared.

## Not kept

| | Busy, `farm` | Why not |
|---|---|---|
| Direct calls. Two thirds of all calls go through the table of offsets, and `-C relro-level=partial` with `-z now` leaves 7%. | 878 became 850, and 798 became 794. | Within the noise. On a stable compiler it would be a flag for every profile. |
| The 3,100 functions that a profile has met, linked side by side (`--symbol-ordering-file`). Nine tenths of the samples then lie in 1 MB of 26. | 789 became 795. | So what a tuned build gains is not from the order of functions. |
| A lookup shows a file to others only in a directory that another node has asked for | No message less in `private` | Probably another node had asked for its directories once. The quiet runs above had this change too. |

**Returning before a link is resolved** would save two of the nine commits, which is 1 to 2% of `farm` and perhaps a tenth of `hotdir`. It was not built, since it is not exact as it stands:

- The file would count as unconfirmed. The next look at it would stake its job, which a death would then kill.
- A successor would find open files with prepared links, and so wait for their directories' owners.
- A link that is resolved after a crash gets a new `ctime`, and a rename would lose its own.

It needs a kind of transaction that a recovery is known to repeat, and that no confirmation waits for.

## Wrong guesses

- That changes are dear by their copies, checksums and large futures.
- That the distance between hot functions matters, in a program of 26 MB.
