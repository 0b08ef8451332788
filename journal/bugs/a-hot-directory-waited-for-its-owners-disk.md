# A hot directory waited for its owner's disk, and kept losing its owner

**Fixed in the simulator, and not yet tried again on separate machines.** No answer was wrong. Found by a tester (a model), with `161dce14` on 32 machines.

With 256 nodes, calls in the hottest `frames/` waited for up to 23 s, and its owner made 101 changes a second. Then the owner died. For 45 s the lock went from node to node, and the farm fell from 19,400 operations a second to 4,000.
The guess was that a call which has missed an owner eight times takes the lock, so that others miss it too.

## The trace

The commit *Trial: end a term only by what has lasted* has `crates/fs/tests/fs/owners/trace.rs`. Its jobs poll one directory, publish onto 750 names and remove some, on slow processors that 8 nodes share. Messages take 2 ms and the disk 30 ms. After 6 s the owner is killed.
Each place that ends a term or insists on the lock was counted.

**The guess was wrong, as far as the simulator can tell.** In twelve settings, most of which jammed, no call ever insisted. The worst jams had no handoff at all.
With processors that took no time, 40 nodes still fell from 173 frames a second to 24. So it was no shortage of processors either.

## The first cause: reads under the directory's lock

A jammed owner made 16 convoys a second, which is one in two disk reads.

1. A forwarded rename fetched its file's lock, and dropped it to join a convoy. **That threw away the inode that had come with the lock.** The convoy read it from the disk, and the replaced file's too, with the directory locked.
2. Each replaced name had a convoy of its own, and so a confirmation of its own under that lock.
3. That feeds itself. A forwarded file stays with the owner, so the next rename onto its name is forwarded too. And so is every call whose first try has failed, which after a death is all of them.

[The earlier jam](a-polled-directory-jams-on-a-slow-network.md) was of the same kind, and its tests had a fast disk and replaced no file. So the rule is now: **a change's files are here and loaded before the owner locks the directory, and all that waits shares one round trip under that lock.**
A convoy is now a part of the directory's batch. The owner's own calls fetch their files first too, and a new owner reads the directory's leaves side by side.

## The second: a term ended on a moment's evidence

| What ended it | Seen | Now |
|---|---|---|
| 128 questions with no change. But a crowd asks first, and its changes come a disk write later. | 160 nodes: 6 terms and 6,333 declined updates in 3 s | No change may have been asked for in the time that a handoff takes. |
| 32 changes in a row from one node, as a batch makes them if it has 32 jobs | 16 nodes: 5 terms in 6 s | They must last as long as a handoff, with no other node waiting. |
| Each call that had waited for one grant began the term anew, and waited for a commit with the lock | 119 beginnings in 10 handoffs | Only the first does. |
| A call that lost the directory while it fetched its file took it back, without becoming the owner. So did a former owner's convoys. | By reading | It follows the directory. |
| An asker that took 200 ms to confirm a forwarded call was told that this had failed, and **took the lock at once.** | By reading | It asks again. And a batch waits for as long as confirmations keep coming. |

The last two could pass a lock from node to node among starved machines, as the tester saw. Their tests show each step, but no simulation showed the chain.

The time of a handoff is three times that of the latest update. Before the first, it is the wait for the lock and three of the disk's mean writes. The first version kept that for the whole term, and a test whose disk became slow later showed it up.

## What each change gains

Frames a second in the simulator, 3 to 6 s before the death and 3 to 6 s after it. One seed each.

| Nodes × jobs | Before | Files first, and one batch | Terms too |
|---|--:|--:|--:|
| 40 × 6 | 160, 25 | 342, 344 | 347, 343 |
| The same, and nobody polls | 34, 21 | 459, 444 | 464, 458 |
| 96 × 6, a disk of 8 ms | 118, 89 | 413, 372 | 412, 347 |
| 16 × 32 | 38, 57 | 71, 14 | 294, 322 |
| 160 × 8, 16 to a processor | 154, 18 | 393, 360 | 339, 299 |
| ... in its first 3 s | 18 | 20 | 343 |
| 40 × 6 on one processor, three times as slow | 37, 24 | 38, 50 | 31, 52 |

The middle column has the last two rows of the table above as well. The last row is not helped, presumably since its one processor is full.

### Renewals

An update that a listing has overtaken is confirmed twice with the directory unlocked, before it joins a batch. In a busy directory those two are wasted. 96 × 6 in the simulator, and `hotdir` on 64 real nodes with `--latency 1ms`, one run each:

| | Frames a second | `hotdir`, operations a second |
|---|--:|--:|
| Two renewals | 379 | 5,390 |
| None, which would have removed the hush | 529 | 4,830 |
| A hush of 200 ms | 440 | |
| **None while a batch is due** | 515 | 5,560 |

The simulator alone would have chosen wrongly. Every one of its jobs polls, and in `hotdir` a tenth do.

## On one machine: no gain, and a small loss

64 real nodes with `--rejoin` on 32 quiet cores, in turn with `5d4ea73c`, 1 s of warm-up and 3 s measured. The first series is of `35dd6e06`, with two renewals, none, and none while a batch is due. The second is of `ca323637`, in the other order.

| Thousands of operations a second | Before | After | Before | After |
|---|--:|--:|--:|--:|
| `hotdir` | 11.6, 12.4, 12.0 | 10.7, 10.9, 10.6 | 13.9, 12.7, 14.0 | 11.7, 14.0, 13.1 |
| `parents` | 33.2, 32.3, 36.5 | 28.4, 27.1, 33.9 | 38.9, 37.6, 36.7 | 34.3, 36.2, 36.2 |
| `mdtest` | 22.3, 21.7, 23.3 | 20.8, 19.3, 23.1 | 22.4, 22.2, 22.5 | 22.0, 21.7, 20.5 |
| `mixed` | 18.1, 17.0, 20.4 | 18.3, 17.4, 18.6 | | |
| `renames`: the typical rename, ms | 13.4, 13.4, 13.8 | 9.5, 10.8, 9.9 | | |
| `farm --scale 0.005 --threads 8`, `--latency 3ms` | | | 43.5, 41.2, 42.6 | 42.1, 38.6, 43.4 |
| Seconds that the host kept the cores waiting | 8, 20, 3 | 32, 34, 22 | 3, 6, 3 | 9, 13, 5 |

A rename onto a contested name is a quarter faster. **But the medians of `hotdir`, `parents` and `mdtest` were 3 to 5% lower in the second series, and 7 to 15% in the first. That is not explained.**
The host withheld more in every run of the new build, which may be the cause or an effect. Requests and messages for each operation are the same, and so is the simulator's own processor time for a frame. A profile of the owner in `hotdir` should come next.

Neither build jammed there. The tester's script of 40 nodes on one core did not show its bug either, in one run of each: both made about 65 frames a second after the death, under one new owner. It had shown on a slower core.

## Tests

`crates/fs/tests/fs/owners/jams.rs` has 192 renames onto as many names, with round trips of 24 ms. The longest waited for 9.4 s, and now for 0.35 s. Another test kills the owner among them. `terms.rs` has a test for each row of the second cause, and each fails without the fix.
That of a batch's patience passed before too, since each name then had a timer of its own.

## What is left

- **One thread makes all changes of a directory.** Beyond its rate, calls queue.
- A batch waits for its slowest asker, for up to 200 ms after the last answer, with the directory locked.
- A directory of more than 16 leaves reads the others under its lock, once in a term.
- A node that stays slower than 200 ms still takes the lock after eight tries. So does, at once, a successor that looks for a receipt, and whoever changes the directory's own attributes.
- **Listings and lookups cost what they did.** In a profile of `farm --scale 0.05` on 10 nodes, no function of a listing was among the first 70, and questions to owners, with their answers, were a fifth of the messages. Six tenths were for files' locks.
