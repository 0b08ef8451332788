# A cached read ends short before its error

**The short count is open, and only Linux can end it. A program that stops at a short `read` now gets an error from `close`.**

Testers (models) found it [at a damaged block](../checks/cached-reads-and-programs-at-0ffce882.md#finds), and [at the fence](../decisions/cached-reads.md) of a node without `--rejoin`. [An hour of `farm`](../checks/an-hour-on-separate-machines.md) met it six times, when all of Allmend was killed.
The next call has the error. But `tar` takes the short count for a file that has shrunk: it stored zeros, and exited with 1, which many scripts accept.

## Cause

`filemap_read` copies a batch of pages, and then gets the next. If that fails, it returns what it has copied. So do `filemap_splice_read`, and `fuse_direct_io` for a read of several requests. ext4 uses the first two as well.

## Why only Linux can end it

A second reader (a model) checked the first argument against those functions, as of about Linux 6.12 to 6.17, and by experiment on 7.3. Its conclusion holds. Its example did not: it took fills to end at 128 KiB, where a mount reads 4 MiB ahead, and its two calls can be told apart.

All three cases rest on this: **once a page has been copied, nothing makes the call fail.** A failed fill, a signal, a fault in the buffer and a smaller size all leave the loop by the same return.
The gate and the `GETATTR` come before the loop (`rw_verify_area`, `fuse_cache_read_iter`), and neither has an offset or a length.

**At a damaged block.** Block 50 of a file of 8 MiB was damaged, and `strace` showed the node's requests for one read from its start:

| The read | Its requests, in pages | It returned |
|---|---|--:|
| 132 KiB | `GETATTR`; 0 to 127, which fails; then 0, 1, ... 32 | All |
| 256 KiB | The same; then 33, ... 50, which fails | 200 KiB |

The first must succeed and the second should fail. But they differ only after the second has copied 33 pages, since the read-ahead rounds a length up to a power of two. If those pages are cached, only the `GETATTR` comes before the damage.

**At a fence, without `--rejoin`.** A call has copied a page and waits for the next, which the node can no longer read. An error ends it short. No answer hangs it for good, against F3. With `--rejoin` the successor answers.

**When all of Allmend is killed.** Nobody is left to answer, and the kernel fails the fill itself. So before it answers the `GETATTR`, the node would have to make sure that the call needs no further fill. It knows neither the range nor which pages the kernel will keep.

The proof leaves three ways out, each of which breaks another rule: to look the call up in `/proc`, which helps only at damage; to kill its program, which takes a process that is still alive; and to cache no reads.

### Why the six were short

They were no long reads. Each asked in one call for a whole file of at most 256 KiB, and got 1, 2, 2, 4, 6 or 9 pages.
Such a call takes one fill if nothing is cached, and then fails whole. Of 613 fills in a short run of `farm`, each began at the file's start.

But that kind of virtual machine takes single idle pages out of its cache. On one, 4 of 1,500 cached files had such a gap after four minutes, with memory to spare. A read copies up to the gap, and only then asks.
The hosts had lost their disk half a second before the kill, so any such read was still waiting. The test below does that on purpose. That the six had gaps is an inference, since their caches are gone.

## The levers

| Lever | Verdict |
|---|---|
| **Fail the `close` of a descriptor whose last read may have been cut short by damage** | Built. It had been rejected because `dd conv=noerror` would fail at its end. A further read now clears the error, so that does not happen. |
| fanotify's pre-content events, which have the range | A file system must allow them (`SB_I_ALLOW_HSM`). On the mount, the mark says `EOPNOTSUPP`. |
| A larger read-ahead, or large folios | A call can cross the edge of any fill, and begin in pages that are cached. |
| Guess the call's length from its first fill | That bounds it only to a factor of four, and only for a descriptor's first read. It would not help `tar`, which reads 10 KiB at a time. |
| Once a read-ahead has met damage, fail each `GETATTR` | Sound parts of the file could not be read. The call that finds the damage would still end short. |
| Let later opens of such a file bypass the cache | The first reader is not helped, and the file could no longer be mapped shared. |
| Have each `open` of a small file drop its idle pages | Not built. It would probably have hidden the six, but helps only one call for a whole file, on a machine that leaves such gaps. Every farm would read those files from the disk again. |
| Cache no reads | It ends the bug up to 1 MiB, and shared mappings with it. A descriptor with `O_DIRECT` or `O_RDWR` has that already. |

## Fix

`fuse/src/calls/short_reads.rs` notes a read that has met damage behind a cached page, or in a later piece of a long read. Each `close` of that descriptor says `EIO`, until the program reads again. So `tar` exits with 2 and names the error, as it does if a whole read fails.

A dead mount needed nothing: its `fstat` and `close` fail already.

## Cost

The node cannot tell whether a read began just at the damage, if the page before it is cached. Such a read fails, and a `close` straight after it fails too.

## What is left

- A program that takes a short count for the end and ignores its `close` hears nothing.
- Nor does the `close` fail after a takeover, if the page before the damage was dropped just then, or if another thread has read through the descriptor since.
- Nor for a descriptor that can write, whose error would pass for a lost write. Its reads can end short if they are over 1 MiB or have many segments.
- Nor after a `sendfile` or a `splice`. Those are often short, so their callers go on, and their fills look like a mapping's. A third reader (a model) showed these last two, and agreed with the proof.

## Tests

`a_program_that_takes_a_read_up_to_damage_for_the_end_hears_of_it_at_its_close`, in `tests/commands/scrub.rs`.
[short_read_at_damage.py](../../tests/known-bugs/bytes/short_read_at_damage.py) and [short_read_at_a_death.py](../../tests/known-bugs/bytes/short_read_at_a_death.py) show the count, and are expected to fail.
