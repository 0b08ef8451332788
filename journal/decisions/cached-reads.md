# Read-only descriptors use the page cache

**Problem.** A mount that [never lets the kernel hold a dirty page](writable-mappings.md) cannot agree to `DIRECT_IO_ALLOW_MMAP`. A shared read-only mapping then needs a cached descriptor,
and nobody knows at `open` whether a mapping follows. So every read-only descriptor without `O_DIRECT` is cached, however fresh its file. [Two earlier attempts](no-page-cache-for-reads.md) failed because they kept reads untorn.
Now a read that overlaps a write may mix old and new. It must still never be stale, nor show bytes that nobody wrote.

## Each read asks

`AUTO_INVAL_DATA` has a read check the attributes' timeout. That alone keeps it from being stale with node and watchdog both paused, since no timeout outlasts the lease.

It does not keep out zeros. `filemap_read` takes a page and then looks at the size, so a reader that is delayed between the two shows what lies past the old end.

| Option | Verdict |
|---|---|
| Keep the timeouts, and evict the last page until `mincore` shows it gone | A designer (a model) built this: reading again takes 1.4 µs and no request. But it proves nothing if the page is mapped, is in a pipe, or was dropped by the kernel itself. And it gives up after 50 ms. |
| Timeouts until the last page is filled | A reader that passed the check earlier is unknown. |
| **No timeout while the inode has a cached descriptor** | Chosen. Each read sends a `GETATTR`, so the node knows every reader, and takes the receipt that a seek owes already. A read costs one request, as before, and one more for pages that are missing. So does each `fstat` of such a file. |

The eviction would make a good fast path for the receipts. It was not built.

A truncate clears the rest of its page in place, so the node drops that page before it replies.

## Readers that sleep

A thread that sleeps on another's fill sends no request, and its receipt takes 50 ms. The fill in turn waits for the append that waits for the receipt.

| Option | Outcome |
|---|---|
| Look in `/proc` whether it sleeps | The first attempt did. It was taken out, as one more look at callers. |
| Just wait, once for the seek and twice for the page | 3,000 appends beside four followers ran into the test's limit of 180 s. |
| **Hold new reads back, and answer the fills of those that have begun** (`lull_reads`) | Chosen, with one wait for all three. 1,000 appends beside four plain readers took under 4 s. |

An append still waits 20 to 50 ms for a thread that has read the last page and then computes, or that sleeps in `sendfile` on another's fill. That is once for each fill of that page.

## What the pages cost others

- Those of a closed file stay when the lock goes. The next `open` gets no `FOPEN_KEEP_CACHE`.
- The smallest files that only `read` has filled need no pin, as far as the lease's margin goes. So a log that a node was following is not held up by that node's textures when it loses power.
  The watchdog drops pinned files apart from them, and has the stated time for those. The first attempt left small mapped files unpinned too, which two tests caught.
- It also let appends pass a lingering node. A mapping there would have shown zeros past the old end, so that was taken out.
- Pages that only `read` seems to use are trimmed to 1 GiB, since a recall and a takeover wait for their drop.
- Nothing tells of a mapping of pages that a `read` has filled. So a takeover must kill a mere reader if its file has changed and its pages went late.
  At first a page that was being filled made its file late. A tester (a model) found that one `kill -9` then killed a streaming reader in 4 or 5 of 6 tries, even after a `chmod`.
  Now it is enough that the watchdog has combed the file in time: 0 of 10 such readers were killed, against 6 of 10. That takes 2 ms for each busy page, so after a pause, which leaves only the margin, it can still be late.

## What the tests found

| Failure | Cause |
|---|---|
| 30 of 4,557 seeks found an end that had been cut off | A seek's `GETATTR` showed that earlier writers had left, and a read's does not. Now it only raises the size's upper bound to their ends. |
| A read said `EIO` after 10 s | The kernel takes no smaller size during an unanswered truncate. The read now waits for that. |
| A read waited for a silent node that had only read | A write on the reader's node held off fills while it waited for that node's pages. It now lets go, and starts again. |
| Zeros, in a simulated Linux 5.14 | Before 5.16 a read fills pages that lie wholly past the end. Only fills that ended within a page had counted as short. |
| Zeros, in a simulated 6.13 | The model's fault. It took a thread for asleep that had been woken from a page's lock and was waiting for a processor. `/proc` shows that one as running. |
| Reads stood for 10 s and said `EIO`, in 1 of 2,000 seeds | The node's own `stat` for a new mode stored a new `mtime`, so its thread dropped all pages and slept on a fill. That fill needed a second `stat`, which waited for the first. |

One way to zeros is left: [a writer that sleeps on the last page while another node cuts the file](../bugs/a-writer-woke-and-raised-the-size-unseen.md).
`sendfile` and `splice` send no `GETATTR`. Debian's 6.12 and 7.3.11 copy for a direct descriptor and not for a cached one, so [their zeros](../bugs/reads-gave-zeros-past-the-end.md) are new there.

A tester (a model) also saw a read end short at its node's fence, in 6 of 6 cuts without `--rejoin`. `filemap_read` returns what it has copied when a later fill fails, and the next call has the error.

## Cost

`farm --warm --scale 0.125` on 8 nodes with `--rejoin`, alternately against the same build with `--writable-mappings`, which reads as before. It was a build for tests, on six cores of an overloaded machine, so only the counts can be trusted.

| | Cached | As before |
|---|--:|--:|
| Requests an operation, flat out | 4.0, 4.0, 4.0 | 4.1, 3.9, 3.9 |
| The same at 2,000 a second | 4.6, 4.6 | 4.6, 4.5 |
| Messages an operation, flat out | 1.0, 1.0, 0.9 | 1.1, 0.9, 0.9 |
| Operations a second | 14,450, 15,671, 19,516 | 10,721, 19,571, 20,217 |
| p99 at 2,000 a second, ms | 9.7, 14.7 | 7.6, 10.2 |

The responders and senders serve only direct reads, and the kernel reads ahead in steps of 128 KiB. So large and parallel reads should be slower than before. That was not measured.
