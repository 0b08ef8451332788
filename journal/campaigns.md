# Campaigns of simulated seeds

[docs/simulation.md](../docs/simulation.md) says what a seed draws and what is checked.

## Whole clusters, without the kernel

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
| **Undecided.** The search for an order gave up behind a crowd of unanswered calls. It now [tries more guesses](tangled-histories.md), under the same rules. | 22857455 | `f29b7a5`; for the last seed, `8d92abe` |

The last to be decided was seed 24508399, whose history is right: it passes on the code of `87dbf0f` with today's search.
The other thirteen failed seeds passed on `9c4f4f9`. That alone says little, since a change to the code can change a seed's course.

Each of those bugs showed about once in a million seeds, and the change seen early not at all in the first two million. So one clean million does not show that
none is left, and other seeds are worth running. Two more ways to see a change early were in `9c4f4f9`, and were [found by reading](hostile-reading.md). [bugs.md](bugs.md) has the causes, and the bugs that earlier campaigns found.

## With the kernel

`--syscalls`, as [docs/kernel-model.md](../docs/kernel-model.md) describes it. A million seeds make 450 million calls, in 13 to 17 hours of one core.
Most were built a few minutes before their commit was rebased, so a seed may take another course on it. Where a count is "over", the batches were ended by a clock.

| Commit | First seed | Seeds | Failed | What they were |
|---|---|--:|--:|---|
| `c89a9e9` | 40000000 | 1,000,000 | 779 | not sorted |
| `880d53c` | 41000000 | 999,300 | 600 | 407 about a file's bytes or size, 77 about names, 74 undecided, 42 others. They led to [the rule for sizes](file-sizes.md). |
| `9c9eaf5` | 50000000 | 600,000 | 3,518 | Nearly all came from a judge that demanded `SIGBUS` where no reply can give it. About 20 were left without those. |
| `ac5cd22` | 60000000 | 350,000 | 5 | two lost stores, a direct read that missed a store, a store that outlived a truncate, one undecided |
| `5411ded` | 61000000 | over 990,000 | 8 | three write-backs that a recall missed, a lost store and a lost write, a short size, an old name, an old owner |
| `802e773` | 62000000 | over 860,000 | 4 | a hang that the last mend had brought, a store that was only in the cache, one undecided, one mistake of the judge |
| `619bd29` | 64000000 | over 690,000 | 1 | a lost store |
| `3f2f81a` | 68000000 | 1,008,000 | 8 | Mended: a short size that an earlier mend had brought (68601672), `ESTALE` (68731129), and an old size from `stat` beside a truncate (68585088). **Open:** `ENOENT` from `link` (68891509), two not explained (68818250, 68989525), two undecided (68331205, 68629582). |
| `3f2f81a`, `--walks` | 69500000 | 102,000 | 0 | |

[bugs.md](bugs.md) has the causes. A mend changes the course of most seeds, so that a failed seed passes afterwards says little. The next million says more.

**Waits that time out hid deadlocks.** The adapter waited two seconds for a thread that is blocked on a page, and then took it to have finished. That was meant for a thread that is
blocked in some later call. Counting those timeouts showed one in 60 seeds of a busier kind, with few faults, and each that was looked at was a cycle of our own:

| The cycle | Now |
|---|---|
| A short `READ` waits for a truncate, that for a thread which clears pages, and that for the `READ` | The `READ` is answered. |
| A recall waits for a reader, that for a writer's turn, and the writer for the next lock | The recall does not wait for such a reader. If a clearing thread waits for its page, it passes the writer. |
| A cached write waits for a thread that waits for the write's `i_rwsem` | A write's own page does not count as a reason to be blocked. |

Nearly all only cost the two seconds, which no judge sees. A few in a million lost a store. **A wrong guess:** that seeds without faults, and with more calls, would find races faster.
180,000 of them failed once. The races probably need many threads to wake at once, as they do when a fault ends.

**Undecided seeds.** Of 50, at least 8 were right histories, in which two writes had been tried in the wrong order and a read showed that thirty calls later. The search now knows what each read
needs (`model/needs.rs`), and makes no choice that covers it for good. That leaves out no order that could succeed: on 13,000 seeds it never refuted a history that the plain search
explains. It also allows a much quicker guess, in which worlds that differ only in their bytes count as one. Two more guesses came from one seed each: mapped pages are lost in any order, and an append went where its bytes were read.
