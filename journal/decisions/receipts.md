# Receipts: no change is in doubt

## The problem

A successor [inferred](../bugs/a-change-under-way-failed-its-job.md) from times, sizes and versions whether its predecessor's change had landed. Any other writer spoilt the proof, so an append to a shared log said `EIO`,
and killed its job if the log was its standard output. That was the commonest false error in the last check of the promises, and the reason why busy nodes could not be fenced early.

A receipt had to outlast the replay by another node, new tenants of the slot, the successor's own death, a full volume and a dead owner, and to cost no wait.

## The design

**The request's number and its result need not be on the disk.** The tables in shared memory outlive the node, and a successor is always on the same machine. So the call notes there, just before its transaction,
its result and the position of the commit that will hold it. Commits count only in order, so the disk has to keep one number for a whole journal: where the replay ended.
That goes into the 464 unused bytes of the journal's head, with the write that closes it. There is room for 29 journals, and only those that were replayed take any.

A buffered write is committed by whoever writes the buffer back, so the buffer carries its calls. A copy notes each commit of its series, and is answered short at the last that landed. Each MiB of it is one write: [the test of every step](../../tools/sim/tests/every_step.rs) found a copy of 40,000 bytes ending at 4,096, where the cache had its source in two pieces.

**An owner's commit has a position that the asker cannot know.** So an update now leaves the item in the directory that a forwarded call has always left, if its asker may get a successor. The slot's tenants take turns at four sets of lanes.

Each lookup has three answers. A head without the journal's entry, or a lane with a later tenant's receipt, says *unknown*, never *not made*. So neither needs a feature flag: 0.2.0 zeroes the entries, and that only costs doubt.

| Not built | Why |
|---|---|
| A record with the request's number and result in each commit | Older programs refuse an unknown record, so it takes a flag. The replay would have to write the records somewhere, which takes room on a full volume. |
| A receipt in each changed inode | Any number of nodes append to one log, so it needs an item for each, and it goes with the file. |
| Reading the predecessor's ring | A new tenant writes over it, and a thin disk unmaps it. |
| The owner keeps updates' receipts in memory | Two nodes die together. |
| Whoever resolves a prepared link writes the receipt | That would cost nothing without a fault. But a plain rename prepares no link, and to make it do so is a wait in the main job. |
| A lane for each generation | Nothing collects them, so a directory would grow with each reboot. |

It has no model in spin. The order of a late request and a look at its receipt is as before, and `owners.pml` has that. The rest is one comparison.

## Wrong guesses

- **An overwrite was noted as begun when its checksums had been lifted in memory.** Its data waits for that commit, so a death in the commit left a write in doubt that had touched nothing. It is now noted after the wait.
- **A forwarded call that was refused kept its note,** though its lane was free for the next call. That was so before, too: a death during the refusal's wait for its commit could leave it in doubt.

## What is left

- **Bytes that are overwritten in place show before any commit.** That is now so only without any space, since [an overwrite gets new blocks](overwrites-out-of-place.md). If the node dies in between, another may read them and write over them, and to repeat the write would make it twice.
  It is finished if nobody has changed the file's contents, or if those bytes are as it would leave them. Otherwise it says `EIO`. This is the one inference that remains.
  A copy that was overwriting always says `EIO`, since its source may have changed.
- A creation whose file has been freed [cannot always be answered](../bugs/a-create-spun-after-a-takeover.md), and a directory's receipts go with it. Both take a removal by another node, and then 60 s or a full volume.
- An owner's receipt lasts for three new tenants of the asker's slot, and a commit's for 28 deaths there. A node takes back the slot of its name, and others take that only when no unnamed one is free.
- With 0.2.0 as the owner, the replayer or the next tenant, the call is in doubt, though inference could often have told. A deed that 0.2.0 left by crashing is not read; a reload leaves none.
- A rename no longer commits a new version for a minute after a death. A successor of 0.2.0 relied on that if a second node made the same rename and died too.

## Cost

A commit of the node's own is as it was, and a mount reads one more sector. An update changes one more item, so a busy directory has a leaf or two more to write home at a checkpoint. No call waits for that.

| `farm` with `--rejoin`, 12 nodes, 1,500 a second, development build | Before | After |
|---|--:|--:|
| Disk writes an operation | 0.40, 0.40, 0.40 | 0.40, 0.40 |
| Disk reads | 0.92, 0.93, 0.95 | 0.94, 0.94 |
| Messages | 3.63, 3.63, 3.64 | 3.61, 3.64 |
| p99, ms | 17, 16, 24 | 24, 18 |

At 3,000 a second the p99s were 29, 63 and 30 ms before, and 69, 166 and 33 after. The machine had two to three times more work than cores, and calls that change nothing differed as much, so the waits want measuring on a quiet one.

## Tests

`crates/fs/tests/fs/receipts.rs` and `owners/resumed.rs` kill a node at each step, with rivals, new tenants, dying successors, a dying owner and a full volume. `tests/rejoining/begun.rs` does so on real mounts.
In the simulator's `rejoining`, *scribes* share a log and a directory, and no error of theirs is excused. It passed 300 seeds.

## 2,000 short faults

`scripts/short-faults ALLMEND 2000 3 21`, with receipts, retained locks and early fences: three clusters of five nodes on four shared cores, development build, 11 minutes.
Two nodes of each are hit, each again within a second of being served. Every job takes one `flock` four times, overwrites a file under it, and appends some 80 lines to a log that it shares with 19 others and follows.

| Seed | Kills | Pauses | Cuts from all | From the peers | Successors | Jobs | Met a takeover | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 21 | 221 | 239 | 101 | 107 | 617 | 319 | 116 | 0 |
| 22 | 222 | 223 | 104 | 119 | 633 | 342 | 120 | 0 |
| 23 | 220 | 225 | 107 | 116 | 619 | 296 | 108 | 0 |

That was the only run of this length. Two earlier ones, before early fences, had 123 and 502 faults and no failed job. With `--binary` and a build from before receipts, 11 of the 23 jobs that met a takeover in 41 faults failed, those listed with `EIO`.

The jobs are few, since the faults keep the shared logs waiting most of the time: each lasts about a minute, and meets dozens. None overwrites a file that has blocks, or has a log that only its own node has open.

## A stopped node

Its watchdog was told of the fence, and left it alone unless its requests kept pages in the kernel. So its jobs waited for a `SIGCONT`, and their retained locks ran out. It now kills the node.
That `measure --fault stop --down 2` said "did not rejoin" had another cause, by reading: a busy node was not fenced in 2 s, and the tool demanded a successor all the same. It now waits until the mount is served.

## A wait that was taken out

`343b87fb` had a read or a `stat` wait for a neighbour's commit, so that its job had seen nothing that a takeover could undo. It halved those kills.
But a fill waited with its page locked, and a writer on that node waited for the page. A tester (a model) [found the deadlock](../checks/testers-after-3a8d578a.md#finds), with no fault. [The writer now keeps the lock](../bugs/a-neighbours-write-killed-readers.md) instead.
