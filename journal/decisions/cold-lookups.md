# The messages of a cold lookup

**The problem.** On separate machines the messages of lookups were 30% of the time of `farm`'s jobs, and reads of inodes and data 13% more. A free lock takes four messages in a row. The plan was a *group lock* for a whole quiet tree.

**No group lock was built, since none can keep the rules.** What was built makes inodes and trails arrive with their locks. A grant still takes four hops.

## Where the waits came from

`farm` on 64 nodes with `--rejoin`, its first 8 s from cold, with 1 ms added to each message and command, once each. The counts are for 1,000 lookups, and include what a call was queued behind.

| The name | Waited | Messages in a row | Reads in a row | With the first three changes: messages | reads |
|---|--:|--:|--:|--:|--:|
| A set | 47 | 221 | 48 | 207 | 3 |
| A kit | 73 | 345 | 58 | 318 | 4 |
| An item | 76 | 374 | 7 | 350 | 4 |
| Its trail | 66 | **435** | 20 | under 35 | |
| The asset | 99 | 504 | 9 | 478 | 5 |
| A frame | 54 | 377 | 10 | 371 | 12 |
| `frames` and `scratch` | 45 | 354 | 14 | 348 | 11 |
| Shots, logs and the rest | 65 | 320 | 28 | 290 | |
| **All** | **525** | **2,930** | **194** | **2,396** | **47** |

So the trail was a wait of its own, and sets and kits came without their inodes. They take over 2 s to fill, so their creator registered their locks, and its later downgrade sent no value. [That had been supposed](cold-reads.md#lock-messages).
A quarter of all lookups took over four messages, mostly since a file's first reader has its creator recalled.

## Why there is no group lock

The rules: two deaths make no untouched file wait for a lease, and no silent node holds up a change of a file that it has never used.

Suppose that a node may read a file for the first time without telling anybody, as under a group lock. When it falls silent, nobody can tell whether it has. A writer that waits breaks the second rule, and one that does not may leave it reading stale bytes.
So **each first use of a file needs a round of its own,** whatever the lock covers. To register only open files does not help, since a kernel also answers from names and attributes. And a path's next name is not known until the last lookup has been answered.
A cold asset thus takes three rounds: its kit, its item with the trail, and itself.

By the first rule, two nodes besides the reader must know of that use. With three copies, as now, messages and hops add up to eight at best.

## Shorter grants, tried and not kept

`41271b64` has three behind switches. **All are ceilings:** they send the messages of the real design, and leave out what a takeover needs. They ran on top of the first three changes below, on 64 nodes and 32 cores, for 8 s from cold.
The host withheld processors, and the same build made 28,100 and 37,800.

| | Hops, messages | Operations a second | With 1 ms | Messages an operation | In a row, for 1,000 lookups |
|---|---|---|---|---|--:|
| Before | 4, 4 | 28,100; 37,800 | 17,900* | 3.72; 3.41 | 2,930 |
| The chain, with values | 4, 4 | 34,500; 36,500 | 18,300*; 20,500 | 3.31; 3.33 | 2,396 |
| The reader asks all three keepers at once | 2, 6 | 32,500; 36,500 | 17,000*; 22,400 | 4.87; 4.60 | 1,555 |
| It asks two, and is the third copy itself | 2, 4 | 37,400 | 21,800 | 3.51 | |
| The second keeper delivers | 3, 3 and a lazy one | 26,200 | | 3.35 | |

\* while counting.

Every run of the two designs with two hops ended as failed, and their output was not kept. Their later keepers store nothing, so any takeover breaks them.

**Asking all three keeps every promise, and takes a third off the hops. But it sends 40% more messages, and gained nothing that could be measured.** On separate machines [a node's one thread and its sends are the limit](../checks/where-the-time-goes.md#what-stands-in-the-way), so it is likely to lose there.
It could win where links are slow and processors idle. An exact form needs these rules, which were worked out and not modelled:

- The later keepers list such readers apart, since a row in the table would end "no row means that the creator has it". A seal merges them, and lists the creator where there was no row.
- The reader takes the grant only with every keeper's word from one epoch. It hands back any other grant for that ticket: a successor would take the row for a grant to repeat.
- It withdraws from the later keepers when it gives up. They keep their list if the same epoch is installed twice.

The other two have fewer copies. If both of those keepers and any third node fall silent, writers wait for that node's lease, where today nothing waits.

## Kept

Each change by itself, in a simulation of 64 nodes that read 3,100 of the farm's assets each (`ad51013a`, `examples/cold_lookups.rs`), for 1,000 assets. *Hops* are the time waited, in units of one message, and a read of the disk is two.
Each row includes those above it.

| | The creators are mounted: hops | messages | inodes read | They have gone: hops | messages | inodes read |
|---|--:|--:|--:|--:|--:|--:|
| Before | 6,671 | 5,867 | 469 | 10,045 | 6,621 | 1,670 |
| **One store of values for a node,** of 16 MiB. Each partition had 64 KiB, which one run of keys can overflow. | 6,164 | 5,744 | 286 | 10,045 | 6,621 | 1,670 |
| **An idle downgrade sends its value,** if the keepers know the lock | 4,264 | 4,662 | 0 | 10,049 | 6,623 | 1,671 |
| **A keeper asks the second reader for a value** that it lacks | 4,265 | 4,666 | 0 | 6,007 | 5,470 | 384 |
| **A recalled creator offers the values of its whole run,** and is not recalled for those | 4,083 | 4,468 | 0 | | | |
| **A reader that is asked finds a small directory's trails on the disk,** without locks | | | | 5,043 | 4,777 | 384 |

The last two were measured together. The first of them needs a creator, and the second acts only where no value was left.
That leaves 1,016 rounds of 1,373, none of them for a trail, and 1,101 of 1,673. The right-hand case is the usual one on a farm, and no workload of the bench has it.

**None of this takes a lock that was not taken before,** or adds a kind of message. [The locks' page](../../crates/locks/README.md#why-it-is-right) has the argument, and `tools/models/check-values` checks it. That found [an older hole](../bugs/a-late-answer-of-a-creator-gave-a-stale-inode.md).

**It costs** up to 16 MiB on each node. A creator packs and sends each file's inode once more at most, though it may be that only one in 128 is read. A value that is asked for takes one lazy message, and a small directory's a few reads.
What only one node reads costs nothing more.

## On one machine the rate is the same

`a2e097a2` in turn with `bed22949`, which adds all of the above: 64 nodes with `--rejoin` on 32 cores, from cold, for 5 to 10 s. In the runs with a star the host withheld 7 to 12 cores, so leave those out.

| | Before | After |
|---|--:|--:|
| `farm`, operations a second | 8,031\*; 11,645\*; 38,823 | 9,582\*; 38,152; 37,957 |
| ... messages for each | 4.64\*; 4.21\*; 3.19 | 3.92\*; 2.99; 2.96 |
| ... disk reads | 1.00\*; 0.87\*; 0.58 | 0.72\*; 0.52; 0.52 |
| `start` | 44,160\*; 67,073\*; 109,642 | 58,291\*; 102,294; 107,264 |
| `parents` | 11,854\*; 34,201\*; 36,998 | 13,793\*; 36,765; 37,822 |

**So `farm` sends 7% fewer messages and a tenth fewer reads there, and is no faster.** `start` may be 2 to 7% slower, against one sound run.
On a quiet machine a kit fills within 2 s more often, so we suppose that fewer values were missing to begin with. Separate machines and the other workloads have not been measured.

## Wrong guesses

- That the waits had to be shortened. A fifth to a half of them were not needed at all.
- That a keeper must remember whom it has asked for a value. To compare the view is enough, and serves the creator's offers too.
- That a test could count rounds by the lookups that take time. A trail's grant may come microseconds after its item's, so two tests passed by luck. They now count the lookups that send a request.
- That ids from an unlocked read are harmless as hints. A node must not ask for a key whose creator its view may lack, so such a trail ends where the creator changes.

## What stands in the way

- Three rounds of four hops for a cold asset, by the rules above.
- A frame's lookup asks the owner and then the keepers. To guess the file from the last listing would overlap the two, and save about 3% of all hops. Not built.
- The first two readers of an inode whose creator has gone read it after the grant. To overlap those, a grant would have to say how long the key has had no writer. Not built.
- Lookups of `frames` and `scratch` take nearly eight messages when they wait, a seventh of all.
