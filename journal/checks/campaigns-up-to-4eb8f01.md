# Campaigns of the simulator, up to `4eb8f01`

Later ones, from `e2fdc14` on, are listed with [their failures](../bugs/the-simulated-kernel-still-fails-some-seeds.md).

## Without the kernel

Each row is a million new seeds, as `--seeds 1000000 --from FIRST` runs them: about 400 million calls, 2,200 hours of virtual time, 11 million faults of nodes, network
and disk, and 3.7 million of single disk commands. That takes 8 to 15 minutes of 64 cores. No rare path was missed.

| Commit | First seed | Failed | What they were |
|---|---|--:|---|
| `613996b` | 22000000 | 3 | a false end of file, a needless fence, one undecided |
| `7308e5b` | 23000000 | 4 | a lock handed on, a needless fence, two undecided |
| `87dbf0f` | 24000000 | 4 | two locks handed on, a change seen early, one undecided |
| `702aa5b` | 25000000 | 3 | three changes seen early |
| `9c4f4f9` | 26000000 | 0 | |
| `5286525`, the last change to what is simulated | 28000000 | **0** | |

| Failure | Example | Mended in |
|---|---|---|
| **A false end of file.** A read on a fenced node ran just after its buffered writes had been dropped. | 22282479 | `7308e5b` |
| **A needless fence.** A node that was still mounting got less time than a member to get the disk back. | 22854818 | `87dbf0f` |
| **A lock handed on** by a fenced node that had dropped writes, so that two appends returned one offset. | 23298058 | `1f183c2` |
| **A change seen early.** A hot directory's holder saw another node's change before it was durable, and died. | 24795468 | `9c4f4f9` |
| **Undecided.** The search for an order gave up behind a crowd of unanswered calls. It now [tries more guesses](../decisions/tangled-histories.md), under the same rules. | 22857455 | `f29b7a5`; for the last seed, `8d92abe` |

The last to be decided was seed 24508399, whose history is right: it passes on the code of `87dbf0f` with today's search.
The other thirteen failed seeds passed on `9c4f4f9`. That alone says little, since a change to the code can change a seed's course.

Each of those bugs showed about once in a million seeds, and the change seen early not at all in the first two million. So one clean million does not show that
none is left, and other seeds are worth running. Two more ways to see a change early were in `9c4f4f9`, and were [found by reading](hostile-reading.md). [bugs.md](../bugs/README.md) has the causes, and the bugs that earlier campaigns found.

## With `--syscalls`

**The campaign is not clean: [3 of the last 8,000 seeds failed](../bugs/the-simulated-kernel-still-fails-some-seeds.md).** The figures below are from before [the rules for a file's size](../bugs/reads-gave-zeros-past-the-end.md)
changed, and still excused zeros. No campaign of that length has been run since. A million seeds make 445 million calls, in about 17 hours of one core.

| Commit | First seed | Seeds | Failed |
|---|---|--:|--:|
| `c89a9e9` | 40000000 | 1,000,000 | 779 |
| `880d53c` | 41000000 | 999,300 | 600 |

Each was built a minute before that commit was rebased over a few others, so a seed may take another course on it.
The other 700 were in batches that had not ended in time. In the second campaign:

| Seeds | Failure | Example | What is known |
|--:|---|---|---|
| 407 | a file's bytes or size | 41505687 | Not sorted. Those that have been traced since were real races of `i_size` and mapped pages. |
| 77 | names | 41102606 | Five of a sample of eight were a [live directory that was marked dead](../bugs/a-living-directory-said-enoent.md). The others were not traced. |
| 74 | undecided | | The search for an order gave up. |
| 15 | `ESTALE` | 41291206 | Not traced. [Four causes of that error](../bugs/removals-and-renames-said-estale-or-ebusy.md) have been mended since. |
| 9 | rights | 41202257 | Not traced. [One cause](../bugs/stat-showed-mode-0.md) has been mended since. |
| 7 | `EIO` on a node that had not stopped | 41176486 | A later seed of this kind was [the simulator's fault](../bugs/the-simulator-blamed-a-fenced-node-for-eio.md). |
| 6 | the simulator's own login to the disk failed | 41554728 | [Its own fault](../bugs/the-simulator-logged-in-during-a-failover.md). |
| 4 | a call never ended | 41008695 | Not traced. Two deadlocks have been mended since ([one](../bugs/create-and-write-deadlocked.md), [two](../bugs/a-full-volume-and-a-mapped-file-deadlocked.md)). |
| 1 | `fsck` found a clean volume, with other files than the programs could reach | 41284334 | Not traced. |

Those seeds take other courses now, so only a campaign as long can show that the rarer kinds are gone. Until then they count as part of the open bug above.

Besides, too large a size was excepted 214,000 times and `EBUSY` 6,200 times, and in 294 plots a file had lost its identity with its node, so that they could not be judged.

## The model against a real kernel

Programs 1,200 to 6,000 were run on both. Of those 4,800, five differed on Linux 7.3, and one has been mended since. Two differ in when a `FORGET` is sent, one in when an asynchronous read
expires the access time, and one in whether a `stat` waits for an extending write. Program 870 differs in a mapped page after a short read.

## The first seeds that caught each planted bug

| Bug | Seed | Bug | Seed |
|---|--:|---|--:|
| `one-inode-for-two-names` | 1 | `old-link-count` | 205 |
| `name-outlives-change` | 8 | `append-at-old-end` | 5 |
| `size-not-raised` | 5 | `trusted-guess` | 36 |
| `page-undoes-write` | 9 | `overtaken-reply` | 655 |
| `page-under-shared-lock` | 13 | `torn-attributes` | 348 |
| `page-undoes-truncate` | 1842 | `former-owner` | 0 |
