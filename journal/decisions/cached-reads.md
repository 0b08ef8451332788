# Read-only descriptors use the page cache

**Problem.** A mount that never lets the kernel hold a dirty page cannot agree to `DIRECT_IO_ALLOW_MMAP`. A shared read-only mapping then needs a cached descriptor,
and nobody knows at `open` whether a mapping follows. So every read-only descriptor without `O_DIRECT` is cached. [Two earlier attempts](no-page-cache-for-reads.md) failed because they kept reads untorn.
Now a read that overlaps a write may mix old and new. It must still never be stale, nor show bytes that nobody wrote.

## The last page

`filemap_read` takes a page and then looks at the size. A reader that is delayed between the two shows the zeros past the old end. The options were weighed on paper:

| Option | Verdict |
|---|---|
| Keep the timeouts, and evict the page until `mincore` shows it gone | Reading again needs no request. But it proves nothing if the page is mapped, is in a pipe, or was dropped by the kernel, as before a local write from Linux 6.6. And it must give up in the end. |
| **No timeout while the inode has a cached descriptor** | Chosen. Each read sends a `GETATTR`, so the node knows every reader, and waits for the receipt that a seek owes already. A read costs one request, as before. The responders do not answer it. |
| Timeouts until the last page is filled | A reader that passed the check earlier is unknown. |

A truncate clears the rest of its page in place, so the node drops that page before it replies.

## What the pages cost others

- Those of a closed file stay when the lock goes. The next `open` gets no `FOPEN_KEEP_CACHE`.
- An append does not wait for a lingering node. Until that node's pages are gone, a mapping there shows zeros past the old end.
- The smallest files need no pin, as far as the lease's margin goes. The watchdog drops pinned files apart from them, and has the stated time for those.
- Pages that only `read` seems to use are trimmed to 1 GiB, since a recall and a takeover wait for their drop.

## What the first run found

Of 46 system tests that ended by themselves, three failed, and so did one of 150 seeds. None is mended. The causes are read from the code, and were not traced.

| Failure | Likely cause |
|---|---|
| `neither_a_read_nor_a_seek_goes_by_an_old_size_beside_an_appender`: 30 of 4,557 looks were seeks that found an end which had been cut off | A cached descriptor's `GETATTR` no longer calls `locked_anew`. So a writer that has left is not sifted, and the ceiling misses the size that it has stored. |
| `sizes_stay_current_while_a_truncate_on_the_same_node_is_waiting`: `EIO` after 10 s | The kernel takes no smaller size during an unanswered truncate. A cached read can only wait for that to end, and must not give up. |
| `a_forced_unmount_leaves_no_pages_of_a_file_that_has_a_descriptor`: the page stays | `drop_last_pages` may rest on the descriptor's being direct. |
| `ALLMEND_SIM=cached,hot`, `--syscalls`, seed 100: a page ended in 512 zeros that no order explains, in a call of 4.4 s | Unknown. |
