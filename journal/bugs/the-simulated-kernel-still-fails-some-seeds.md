# The simulated kernel failed about one seed in 4,000

Fixed for a file's bytes and size, except [just after a writer's node has died](killed-extension-is-announced-late.md), and [after a writer has slept for seconds](a-writer-woke-and-raised-the-size-unseen.md).

## How it showed

On `0840c75`, 5 of the 20,000 seeds from 2000000 failed with `--syscalls`. No zeros are excused any more.

| Seeds | What failed |
|---|---|
| 2010568 | A mapping gave zeros from past the end, beside an extending write on its own node and a truncate on another. |
| 2004054, 2005828, 2007213, 2007385 | [The search gave up](the-search-gives-up-on-a-right-history.md). They may be right or wrong. |

Slightly earlier code failed two more ways. In seed 1002642 a store to a mapping succeeded beside a local truncate to 0. In seed 200747 a mapping went by the old size after
the node that was extending its file had died.

## Cause

The first was [a late notification](a-late-notification-raised-a-size-again.md), and is fixed. Of 4,000 later seeds, one ended a `splice` with `EIO`. That was [a cycle of waits](a-fill-waited-for-a-size-that-waited-for-it.md), and is fixed too.
Stores that succeed beside a local truncate to 0 are allowed until that returns, but the check allowed only the first of a thread's stores (`syscalls/overlap.rs`).

One more came with long stalls: [a `stat` beside a truncate](a-stat-beside-a-truncate-showed-an-old-size.md).

## Fix

In those files. Since then no wrong byte or size has shown in 8,000 seeds, nor in 3,000 with `ALLMEND_SIM=stalls,hot,new`. Three of the 8,000 failed over names or rights:
a `rename` said `ESTALE`, [a lookup overtook a new owner](a-lookup-overtook-a-new-owner.md), and a create in a removed directory was refused by [the mode that its node last saw](a-removed-fifo-shows-old-attributes.md), which is an open bug.
Of 3,000 more seeds, one showed [zeros past the end](a-writer-woke-and-raised-the-size-unseen.md), which is open too.

## The campaigns of `e2fdc14`

These are all the seeds that failed among the first 150,000 from 61000000, with `--syscalls`, and among the first 100,000 from 60000000, without. Where a row says mended, the seed was run again on that commit
with the fix. It kept its course up to the fault, and passed.

| Seed | What failed | Why | State |
|---|---|---|---|
| 61064904 | Two stores vanished. | A punch of their page on the same machine had been answered, and slept on another page for 0.8 s before it cleared theirs. | [Known, and open](stores-zeroed-a-synced-write.md) |
| 61068194 | A read showed a write without an earlier store. | Both came between the write-back of its pages and the read itself. | [New; mended](a-read-showed-a-write-without-an-earlier-store.md) |
| 61036724 | A mapping and a `splice` gave zeros from past the end. | A writer had raised the size late, and seemed still asleep in its write. | [A new way into a known bug; mended](a-writer-woke-and-raised-the-size-unseen.md) |
| 61036989 | A `rename` said `ESTALE`. | Its paths found two inodes of one parent, and the other way round in its second try. | [New; mended](a-rename-to-its-own-name-said-estale.md) |
| 61059323 | A `splice` said `EIO` after 11 s. | An allocation had overtaken the node's own `stat`, which slept on that page. | [A new way into a known bug; open](fill-waits-for-a-truncate-that-waits-for-it.md) |
| 61107470 | The same. | The same, but a truncate had overtaken it, and another node then extended the file. | [The same](fill-waits-for-a-truncate-that-waits-for-it.md) |
| 61136049 | A load got `SIGBUS` at the old end. | A writer's node had died 0.8 ms before, when it had shown the extension to a reader of its own and had yet to announce it. The write was then lost. | [Known, and open](killed-extension-is-announced-late.md) |
| 61111834 | A path from a removed directory said `EACCES`. | Its node went by the mode that it had last seen. The node that had changed the mode and removed it was dead. | [Known, and open](a-removed-fifo-shows-old-attributes.md) |
| 61112256 | `fstat` seemed to show another file's group. | The answer was right. Every lookup had given a placeholder, and the check guessed wrongly which of a dead node's unanswered calls had made the file. | The simulator's fault; mended. It now takes the group from `fstat` before it guesses (`recognise_open_files`). |
| 61008469 | Undecided. | The search gave up, so the history may be right or wrong. | [Known](the-search-gives-up-on-a-right-history.md); not traced |
| 60026892 | A false `ENOSPC`. | A wait for a deleted file's lock was given up between two rounds. | [New; mended](a-suspicion-between-two-rounds-said-enospc.md) |

The first campaign went on to 300,000 seeds, and nine more failed. Only 61201839 has been run again, with its fix. The second was stopped after 200,000, with no further failure.

| Seeds | What failed |
|---|---|
| 61175948, 61267610 | [A size was raised under a seek](a-size-was-raised-under-a-seek.md). Its likely causes have been fixed since. |
| 61279987, 61281373 | [An open file was judged by its old mode](an-open-file-was-judged-by-its-old-mode.md). New; mended. |
| 61240203, 61277779 | A `splice` said `EIO` after 11 s. [Known, and open](fill-waits-for-a-truncate-that-waits-for-it.md). |
| 61291783 | A mapping gave zeros past the end, as in 61036724. Presumably mended with that. |
| 61201839 | A `chmod` said `EIO` on a node that had just been fenced, as it may. [A failover put off the node's stop](a-fenced-node-waited-for-the-disk-to-stop.md). New; mended. |
| 61207818 | Undecided. |

## The campaigns of `a984afa`

Both campaigns were stopped short of 300,000 seeds. Of 150,000 from 75000000, none failed. These eleven failed among just over 190,000 with `--syscalls`, from 74000000. The last row is from a campaign of `572451c`, and replays only there. Each that is traced was replayed with `--log debug`.
That shows every call, request and reply, but not what a thread sleeps on, nor when a lock moves. Those are inferred throughout, from the order of events and from the code.

| Seed | What failed | Why | State |
|---|---|---|---|
| 74001673 | A store vanished after a load had seen it. | Traced. A punch of its bytes on the same machine had been answered 10 ms before the store, and returned just after it. | [Known, and open](stores-zeroed-a-synced-write.md) |
| 74089142 | A store vanished after a `splice` had seen it. | Traced. It came between the reply to a punch on the same machine and that call's return. Its page was then read again, with no write-back. | [The same](stores-zeroed-a-synced-write.md) |
| 74031642 | A store inside the file got `SIGBUS` after 10.6 s, and no node could use the file meanwhile. | Traced: the disk was away for 3.2 s, a punch then began, and another node stored into the hole before the punch was answered. A fault's `READ` of that page failed, and only then did the punch return. Inferred: the recall had used up its 3 s of waiting for a punch before this one began. | [A new way into a known bug; open](fill-waits-for-a-truncate-that-waits-for-it.md) |
| 74049851 | Two loads got `SIGBUS`, after 11 s and 21 s. The second cannot be explained by any size. | Traced: the node's own `stat` lowered the size beside a fill, a late writer raised it, and an allocation was answered while the fill still waited. One truncator was overtaken, presumably that `stat`. | [Known, and open](fill-waits-for-a-truncate-that-waits-for-it.md), as 61059323 |
| 74000988, 74115749 | A `splice` said `EIO` after 10 s. | The same, but it was a truncate that was answered, and the file then reached over the page. | [The same](fill-waits-for-a-truncate-that-waits-for-it.md), as 61107470 |
| 74057926 | An asynchronous read found a file empty, on a node that had been fenced and recovered. | Traced. The node had been paused for 4.2 s, and had woken 4 µs before. The kernel went by its old size, and sent no request. The check excuses that for a mapping and a `splice`, but not for this read. | [Known, and open](pages-stay-behind-a-busy-one.md#what-was-tried) |
| 74122266 | A `splice` seemed to find a file empty after a write. | Traced. The answer was right: another node had sent the truncate of an `open` with `O_TRUNC` 16 ms before, and died without answering it. The check guessed that this `open` had made the file (`infer_idents`), and so left its truncate out. But it had found the file by a lookup, and sent no `CREATE`. | The simulator's fault, like 61112256; not mended |
| 74140067 | A `rename` said `ESTALE`. | Traced. A late reply moved a dentry back. | [Fixed](a-late-lookup-moved-a-directory-back.md) |
| 74191238 | A `splice` said `EIO`. | Not traced; it looks like 74115749. | Open |
| 74186361 | Undecided. | The search gave up. | [Known](the-search-gives-up-on-a-right-history.md) |
| 72019195 | A store vanished after a `splice` had seen it. | Traced, as 74089142. | [Known, and open](stores-zeroed-a-synced-write.md) |

None of the traced ones seems to come from a change since `0053c95`. That is inferred, since a seed takes another course on other code. Two changes could have added to the stalls:

- Every `open` now lowers a size that is too large, and so does a truncate for every open alias. In 74049851, 74000988 and 74115749 the `stat` that lowered the size began while a fill was waiting, and while no `OPEN` of that inode was unanswered.
  The traces show no truncate of the file through another name on that node just before. In 74031642 no size was lowered.
- A check now waits for the node's own `stat`. That path is counted, and none of the seeds in the first five rows reached it.

The stall behind a late writer came three times in the first 120,000 seeds. On `e2fdc14`, a `splice` said `EIO` after such a stall four times in 300,000. So few cannot show whether it has become commoner.

## What was tried

The check allows two things that it once did not: the later stores above, and an old size while a call whose node has died has yet to return. With both taken back, 5,000 seeds still showed no wrong byte or size.
They stay all the same, since both are rare and neither can be prevented. The kernel clears a truncate's pages only when its caller runs again (`fuse_do_setattr`), and a dead node can tell nobody.

## Test

The campaigns in `tools/sim/tests/campaign.rs`, and the tests that those files name. No single seed is kept, since it takes another course with each change to the code.
