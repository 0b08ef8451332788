# What a change waits for

**Problem.** [On separate machines](../checks/where-the-time-goes-on-one-lun.md) a create waited for 3.0 writes and 3.4 reads in a row, a rename for 3.6 and 4.2, and a write for 1.9 and 2.0.
The kernel holds the directory's lock meanwhile. The blame went to read-backs and to the read before a change.

**It was mostly commits that the call did not need.** A read-back [already goes with its write](round-trips-of-a-write.md). So the way to have fewer was to wait for fewer commits.

| In a row, on a disk that keeps the order of a write and its read | Before | Now |
|---|:-:|:-:|
| A create, `mkdir`, `unlink`, `rmdir` or replacing rename in a directory that another node owns | 3 | 2 |
| A rename there onto a vacant name | 2, and the neighbours' commits | 1 |
| The end of a write, and a close | the neighbours' commits | 0 |
| The read before a change, on a busy node whose disk takes over 4 ms | nearly always | seldom |

## Four changes

**A call returns with the owner's commit** (`resolve`). The asker's third commit only clears the mark of a prepared link, and after a crash the next node to lock the file does the same.
Such a transaction is *implied*: nobody waits for it, nobody is at risk by it, and it goes with the next commit, which for a new file is its first write's. Three cases still wait:

- A move between two directories, whose resolving takes a name away.
- The removal of a file that is open here or has further names. A second resolving would give it another `ctime`.
- The next update of the same file. If the resolving were lost after that, a look at the old name would free a file that has a new one.

**A rename's `ctime` goes to the disk while the owner is asked** (`rename`), and the file stays locked until both have ended. If the owner refuses, the old time is put back.
Nor does an update or a forwarded call wait for the node's other commits, where every earlier change was durable when it returned.

**A close waits only if its own file or names are not durable** (`close`). It used to wait for all transactions so far, and so did every write, just after its own commit.

**A command counts as hearing from the disk when it is answered** (`answer`). It counted from when it was sent, so on a disk of over 4 ms no command ever did.
That caution protected nothing: the read that is made for the purpose counts from its answer too, and a node that was paused is stopped by its lease.

## What each gains

`farm --scale 0.05` on 8 nodes with `--rejoin`, four jobs each, and a disk of 8 ms, which is what the separate machines had. The switches are in the commit "Try each saving of a change's waits by a switch".
Three runs in turn, of a build for tests, on four cores of a busy machine. Waits are medians in ms, from the best run to the worst. The rates moved with the machine's load, so trust the waits and the counts.

| | create | unlink | rename | write | p99 of a close | Commands an operation | Operations a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| None | 50 to 57 | 49 to 57 | 53 to 66 | 34 to 37 | 18 to 27 | 1.12 to 1.21 | 4,374 / 3,635 / 2,984 |
| `resolve` | **35 to 43** | **34 to 41** | **38 to 51** | 33 to 38 | 17 to 28 | 0.99 to 1.06 | 5,200 / 4,348 / 3,400 |
| `rename` | 48 to 53 | 47 to 53 | 47 to 56 | 33 to 35 | 17 to 21 | 1.09 to 1.15 | 4,807 / 3,864 / 3,806 |
| `close` | 52 to 55 | 50 to 53 | 56 to 61 | **27 to 30** | **2 to 5** | 1.12 to 1.16 | 4,376 / 3,558 / 3,531 |
| `answer` | 46 to 48 | 45 to 47 | 49 to 51 | **28 to 29** | 19 to 21 | 1.08 to 1.09 | 4,287 / 4,073 / 3,951 |
| **All four** | **33 to 35** | **32 to 33** | **33 to 36** | **24** | **2 to 5** | **0.94 to 0.96** | 5,266 / 4,935 / 4,827 |
| And `unseen`, which was taken out | 32 to 35 | 31 to 32 | 32 to 37 | 21 to 22 | 3 to 4 | 0.91 to 0.94 | 5,195 / 5,173 / 4,626 |

`rename` by itself is within the noise. Only the simulator shows its round trip.

**On 64 cold nodes with `--latency 1ms` the rate did not move.** Release builds on 32 cores, 6 s from cold, with `unseen` still in: 14,400 / 17,200 / 17,900 before and 17,500 / 17,700 / 14,600 after. The host withheld most from the slow run of each.
The median unlink fell from 15 to 17 ms to 12 to 14, and commands from 1.35 to 1.25. But a create there takes over 40 ms either way, with 4.6 messages an operation, so we take its wait to be the cold walk's. Separate machines were not run.

## What they cost

- A node that dies leaves prepared links of up to its last 0.4 s, where it left those of one round trip. Whoever wants such a file first asks the directory's owner.
- A rename that is refused, and whose node dies just then, has changed the file's `ctime`. Before, one that was made could lose its `ctime` in that way.
- With `--buffered`, the close or `fsync` of a file that is durable no longer commits other files' changes. That was never promised.

## Taken out: no read before a change that nobody can see

A create, an append, or the removal of a file that is not open shows to no job before it is durable. If its commit never ends, the successor finds no receipt and makes it. So `unseen` began those with only the lease.
A simulated neighbour that kept looking after a cut lost nothing, once two holes were closed. **It was wrong all the same.**

- It broke promise R12, that no change is begun after a cut. We had searched the list for the manual's words, and missed the row. An owner makes such a node's rename, and other nodes see it.
- A tester (a model) showed that it costs jobs. Beside nodes of `13624fb9`, whose replay leaves no receipt, 24 of 24 such calls said `EIO`.
- The real test of R12 passed, since it checks only the outcome. `a_change_that_is_asked_for_after_a_cut_is_left_to_the_successor` now looks from another node before the successor comes.

Beside `answer` it had gained a tenth of a write's wait, and nothing else that shows. One of the two holes was older, and stays closed: a lookup that an owner answers put its job at risk for a link that was only prepared. An asker's files are now withheld, as a write's is.

## Not built

| Idea | Why |
|---|---|
| Ask the owner while the prepared link is still being read back | If the array has dropped that commit and the asker dies, a name leads to no inode. Today that loses nothing. |
| Log a release while its homes are read back | The record would disown a block that the array may have dropped. |
| Send the early read later, or twice | The stand-in lets half of them overtake by a throw of dice, so any gain would be a fit to that. It wants a real array. |

## Single programs: no gain

| Seconds, three runs in turn on 32 cores | Before | With these changes, `unseen`, and longer polling |
|---|---|---|
| `tar -x` | 3.9 / 3.8 / 4.0 | 3.4 / 3.9 / 3.5 |
| An EXR | 3.2 / 3.2 / 3.3 | 3.2 / 3.6 / 3.2 |
| 1 GiB | 2.4 / 2.2 / 2.2 | 2.3 / 2.5 / 2.2 |
| 20,000 lines | 6.2 / 6.1 / 5.4 | 5.7 / 5.6 / 5.4 |

**A wrong guess: that the node's own wake-ups are the EXR's cost.** Its 4,327 writes take 550 µs each, which is just too long for the node to [poll](slow-writes.md). Polling for 3 ms while a lone caller uses the disk changed nothing there.
It may be what `tar` gained, but the ranges overlap and it takes a core, so it was reverted.

**What stands in the way** is two round trips for each write, and the counts show nothing else. 5,000 lines are 5,000 requests, 5,001 commits, 5,008 reads and 4,815 writes of data. `tar` makes 12,466 changes and 12,471 commits.
With program, node and disk on four busy cores a line takes 88 µs, and on 32 idle ones 290. So most of it is processors waking each other. One round trip takes [data in the commit](carried-data.md), and a new format.
The safe part of that is an append within a block that the file has already, since the disk cannot refuse it for want of room. It would help logs, and neither `tar` nor an EXR.

## Why cold reads became 1.6 times slower

**It is the kernel's page cache,** which [read-only descriptors now use](cached-reads.md) so that they can be mapped. The guess had been the `GETATTR` of each read, but that only takes the place of a `READ`.
One cold file of 256 MiB, release builds, one run each on busy cores under Linux 7.3:

| `dd bs=1M` | Requests | Disk reads | The reader's processor time, ms | The event loop's |
|---|--:|--:|--:|--:|
| `13624fb9` | 257 | 329 | 16 | 91 to 94 |
| Now | 515 | 330 | 176 to 206 | 155 to 164 |
| Now, with `O_DIRECT` | 257 | 327 | 15 | 73 |

With pieces of 128 KiB the requests are 2,049 before and 2,308 now, and the reader takes 20 and 124 ms. By `perf`, a quarter of the reader's time is the second copy, and most of the rest goes on getting, charging and listing 65,536 pages.
The event loop's is the kernel's copy into them, with a lock for each. The node's own code is under a twentieth, and read-ahead is at 4 MiB as meant. So there is nothing to take out in the node.
A descriptor's kind is fixed at its `open`, before anybody knows whether it will be mapped. A program that streams can use `O_DIRECT`, which needs no alignment here and keeps the node's read-ahead.

## Tests

`tools/sim/tests/waits.rs` counts the round trips of system calls in virtual time. `crates/fs/tests/fs/owners/unresolved.rs` loses a resolving, and checks a rename's `ctime`.

The counts first passed by luck. The model's kernel draws preemptions of up to 20 ms, and a heartbeat or a neighbour decided whether the disk was asked first. Shifted seeds showed both.
Now no thread is preempted there, and each call follows another change at once. 30 of 30 shifts pass.
