# On Linux 6.18, io_uring read the same bytes again and again

Fixed for reads and writes at an offset. Those at the descriptor's position are refused where they may do harm. [The second fix](#the-second-fix) replaced what comes before it.

## How it showed

[A test](two-tests-fail-on-linux-6-18.md) lost a long read into a mapping there. A log of its requests showed that no page had been dropped. The second of two requests, at offset 1,048,576, was sent back
with `EAGAIN`, and came again *at offset 0*.

The mapping has nothing to do with it. **On that kernel a ring's read of 4,096 bytes from a file of 100 returned 4,096,** with no other node and no fault. No test had read across a file's end by a ring.

## Cause

`fuse_direct_read_iter` sends every asynchronous read through `fuse_direct_IO`, which moves a copy of the position and never `ki_pos`. `io_read` continues a short read from `ki_pos`.
A server that agrees to `FUSE_ASYNC_DIO` never sees that, since its reads complete later and are not continued. [We do not](async-writes-fill-a-nodes-memory.md). Linux 7.3 moves the position.

## The options

| Option | Outcome |
|---|---|
| Agree to `FUSE_ASYNC_DIO` there | Not built. One thread could again fill the node's memory, and no caller would be asleep for a look at its buffer. |
| Say `EAGAIN` until a worker takes the read over, which continues nothing | Not built. That is 128 tries for each read, and a worker's read into a mapping [is the weakest kind](a-ring-was-not-seen.md). |
| Take a read at the start of the last short one for its continuation, after a look | Not built. Every repeated `pread` of a small file would cost a look, and nothing says whether a continuation is to come. |
| **Answer `POLL`, by which the ring says that one is to come** | Chosen (`calls/rereads.rs`). |

The next try is answered from where the last ended. It is answered one byte short, so that the kernel sends no second request in it. The caller's stack tells it from a new read at the same offset.
All this is done only if the kernel's FUSE is of version 7.40 to 7.45, and it does no harm if such a kernel has been mended.

A short *write* with `O_DIRECT` is continued in the same way, over its own first bytes. The same `POLL` announces that, and the node answers the second try with an error, for which the ring returns the first count.

## Cost

A debug build on a quiet machine with 6.18, for 100 bytes by a ring, with an eighth of the making of a ring in each:

| | Before | After |
|---|--:|--:|
| Inside the file | 349 µs | 466 µs |
| Across its end | 755 µs, and wrong | 1,582 µs |

`poll` and `select` on a file now ask the node on those kernels. So does each of the 128 tries that a ring makes before it leaves a write without `O_DIRECT` to a worker: **such a write took 20 ms, where it had taken 1.1**
(a debug build, beside other tests). No answer ends those tries sooner, and `ENOSYS` would end all polls for good. Plain reads and writes pay nothing.

## At the descriptor's position

A ring's read or write at offset -1 does not move the position on 6.18, since `kiocb_done` copies it from the same `ki_pos`. So the next write overwrites the last. The answers to `POLL` did not cause this: `4eb8f01` overwrote a write of 100 bytes there in 3 runs of 3.

| Option | Outcome |
|---|---|
| Move the position from the node, by `pidfd_getfd` and `lseek` | Not built. `kiocb_done` stores the old one after the reply. |
| Keep a position in the node | Not built. It hears of no `lseek`, and a look would decide where bytes go. |
| Agree to `FUSE_ASYNC_DIO` | Not built. An operation that completes later stores no position at all. |
| Refuse every such operation | Not built. One that is alone does no harm, and a mended kernel of the same FUSE version would lose them all. |
| Refuse with `EOPNOTSUPP`, after which libuv does without the ring | Not built. Its plain write would go to the same wrong position. |
| **Refuse with `ESPIPE` the one that goes back** | Chosen (`calls/positions.rs`). |

A request that falls inside its descriptor's last run of reads or writes costs a look at the ring. It is refused if an entry without an offset fits it, and none with an offset does. A wrong look costs an error, and never a byte.
A program that seeks back and then uses offset -1 is refused too, on those kernels.

A plain `write` into the bytes that such an operation has just transferred is now refused as well, and a plain `read` of those that it has read, even after an `lseek`. That costs a look at each write by a ring or with `O_DIRECT`.
`a_plain_call_follows_a_rings_transfer_at_the_position_or_is_refused` shows it.

## Across a takeover

`tests/promises` found records twice in one read, in the round of `rejoin` with seed 6012. A successor did not know how far its predecessor had answered, and began again.
It now looks at a thread's first reads through an inherited descriptor, and ends short a queued try of which it knows nothing. The test is `a_read_that_a_takeover_interrupts_gets_its_bytes_once`.

A tester (a model) showed that this mends only a read that is alone. With two in flight at the end of a growing log, an inherited try can take over a new read's progress. It is also missed as the second with `O_NONBLOCK`, and among 100.
And linked reads, which look like a further try, get up to 128 false `EINTR`. The fix stays, since the old bug gave wrong bytes to a single reader. To end the kind, each read's progress would have to lie in the tables. A successor still knows nothing of unfinished direct writes, or of transfers at the position.

## The second fix

The guards went by FUSE's version, and both of its bounds were wrong. Debian's 7.3.11 has the bug: a read of 4,096 bytes from a file of 100 returned 4,096, and a synced write was lost.
So has its 6.1 with `O_DIRECT`, which nobody had suspected: the first test in [a guest](../decisions/guests-and-probes.md) read 4,194,304 bytes from a file of 2,457,607. A probe now decides.

The rule became: a transfer fails if it may begin at a position that was left behind. For the rest of a short transfer, the question is which request that is.

| Option | Outcome |
|---|---|
| Refuse to mount unless rings are off | Not built. The setting is the whole machine's. |
| Tell it by the caller's stack, as before | A linked read looks the same, and a worker's second try was missed. |
| Count the unfinished reads, and fail as many | Not built. If a linked read takes the error, the real rest gets wrong bytes. |
| Say `EAGAIN` to a short read until a worker has it | Not built. A read of several requests is continued after its first. |
| **Answer the ring's poll with "not ready", and wake it** | Chosen (`continuations.rs`). The woken thread polls for other events, directly before its try. |

The rest is no longer answered from another offset. It is ended, so a mistake costs an error and never a byte. One bit in the descriptor's record tells a successor that some thread was between that poll and its try.

The first version expected `POLLRDHUP` in the poll after waking. Debian's kernels leave that out for a write, so a short write still overwrote itself, in all three guests. No probe tries the order of these polls; only the guests do.

For the position, the burden of proof was turned round. A ring's transfer is in doubt unless an entry has its offset and none lacks one, or no descriptor of the file is at that offset.
Entries alone would not do: a busy ring reuses them, and a database that rewrites a page would get errors. Reads and writes share the doubt, which ends the `read` after a ring's write. A second bit hands it to a successor.

That costs a look at the caller for each transfer by a ring or with `O_DIRECT`, on those kernels, and no responder answers such a read. On 6.1 a ring's write without `O_DIRECT` now pays the polls too. None of this was measured.

## The first transfer fails too

To let an operation at offset -1 succeed left `lseek` a wrong answer, and with it each transfer after a relative seek. That was put down to the kernel, wrongly: the node can refuse the operation.
The reason against that had been a mended kernel of the same FUSE version, and the probe has ended it. So one that is seen to be at -1 now says `ESPIPE`. The price is a program that makes just one such transfer, and has worked.

## What is left

Only `fuse_direct_IO` can mend an operation at -1 that **passes for one with an offset.** The proof, by reading Linux 7.3.11:

1. The node cannot move the position. `kiocb_done` stores `ki_pos` in it after the reply, and `__fuse_direct_IO` has moved only a copy. With `FUSE_ASYNC_DIO` nothing is stored at all.
2. It cannot put `lseek` right, since `fuse_file_llseek` sends no request for `SEEK_CUR`.
3. So it can only refuse, and must know which operations. `io_kiocb_update_pos` replaces -1 by the position before FUSE is called, and marks that only in the ring's own request (`REQ_F_CUR_POS`). The FUSE request is that of an operation whose offset is the position.
4. The only other trace is the entry, which the program may overwrite once it is submitted. If the ring then has an entry with that offset, request, ring and position are those of a program that gives offsets.
5. To refuse both would fail every ring's transfer at offset 0 of a file that was just opened.

| The ring shows | The operation | `lseek` after one at -1 | The next transfer there |
|---|---|---|---|
| Only an entry at -1 | Fails | Right | Right |
| Both kinds, as after a fallback to offsets, or neither | Succeeds | Old | Fails |
| Only one with that offset | Succeeds | Old | **Goes ahead** |

An append at -1 could be refused, and is not: the manual of `e0fb3075` advises it, and its bytes go to the right place. The position after an append [is unreliable anyway](append-went-by-an-old-size.md).

Two smaller things are Allmend's own:

- After a kill between the poll and its try, the successor does not know the thread. So each thread's first transfer by a ring through that descriptor says `EINTR`.
- An older release records neither bit, so its successor knows of no doubt from before the upgrade.

## Test

`exactness::rings::positions`. These pass either way on a kernel that moves the position, so they count in the guests.
One demand was given up: a write at offset 0, after one at offset -1 that is still in the ring, is now refused where the position has stayed. In the other order the same entries lost a write.
The tests of a next transfer first put an entry with an offset in their ring, since their first one at -1 would now be refused.
