# One rule for the kernel's idea of a size

**Problem.** After [the first attempt](mapped-pages.md#raising-the-size), the simulated kernel still failed 600 seeds in a million, 407 of them by a file's bytes or size, and
some of those lost a write. `torture` found a cached read with 3 KiB of zeros past the end of its file. Each mend had been a special case, and had bred the next.

Sorting the seeds showed two causes for nearly all of them.

1. **A size reached a kernel outside the file's lock.** A writer grew the file, let go of the lock, and then told the other nodes. By the time that message was acted on,
   the file could have been shortened and grown again. Replies had the same fault, since a thread acts on its reply whenever it next runs.
2. **Anything could cross a read.** A size that is too large is lowered by a reply with attributes or by a short `READ`. The kernel ignores both if the inode's `attr_version` has risen since
   it asked, and any local write or notification raises that.

## The rule

- **A kernel is given a size only under the file's lock.** Growth is announced *before* the change, while the writer holds the lock (`fs/src/data/growth.rs`). So the size in the message cannot be an
  old one. If the writer then dies, the others have too large a size, which only makes them ask. That removed the pass over all open files after a death.
- **What a reply will still do is listed,** with the thread that will do it (`fuse/src/cache/effects.rs`). There are four such effects, and whatever one of them could undo waits for it.
  That replaced a separate wait at each call.
- **While a size is in doubt, readers go one at a time, and nothing may cross them** (`fuse/src/cache/size.rs`). A `read` is known by the `GETATTR` with which it begins.
  Any other reader becomes known when its read-ahead is refused, which no caller sees.

## What lost

| option | |
|---|---|
| Open every file for direct I/O, over a data cache in the node | A direct read never looks at `i_size`. But `mmap` of such a file drops its pages, kernels before 6.6 cannot map it shared, and the node would hold a second copy of whatever is mapped. `splice` and mappings would keep every race. Not built. |
| Refuse every short `READ` that may be crossed | A refused read-ahead is invisible, but a request for one page may be the caller's last try. Programs got `EAGAIN` in 2% of seeds. So only requests for several pages are refused. |
| Wait 50 ms for a thread that is blocked, since it may not have acted yet | An append beside a reader took 150 ms. A thread that has run since its reply, and is blocked on a page, has set the size already. |
| Give a notification that raises the size a fixed time | Unsound: it is done when its thread is seen to be blocked, and not before. |

## What it gained and cost

| | before | with the rule |
|---|--:|--:|
| Simulated seeds that fail | 1 in 1,700 | 1 in 15,000, and [fewer since](campaigns.md) |
| Saves with `O_TRUNC` beside cached readers on another node that showed zeros | 2 reads in 34,882 | none, and `torture` no longer excuses any |
| Such a save | 14.5 ms | 11 to 14 ms |
| An append, while cached readers on another node poll without a pause | 0.6 to 0.8 ms | 2.7 to 5.7 ms |

The last row is the price: the writer now waits, with the lock, until the reader's attributes have timed out.

## Growth that does not come

The hour on `9c9eaf5` found one read in eight million with 40 bytes of zeros at its end: exactly an append that had been announced, and whose writer had then let go of the lock to wait for a node
that was cut off. So "too large a size only makes the kernel ask" is true only of a read that begins afterwards. **The race was not reproduced,** by 2,000 such appends on real mounts or in the simulator. Reading the code gave three ways to it:

- The writer can give up, and the lock come to the reader's node, before the raise is carried out.
- A reader whose attributes were still valid sends no `GETATTR`, so nothing waited for it to compare its last page with the size.
- Such a reader's `READ` can wait for the lock, and be crossed by the raise. That does harm only if the growth then does not come, so a writer now announces nothing until the openers that it knows to be silent have answered.
  In the hour, any announcement that overlapped the read was of that kind. One whose opener falls silent only then can still do it.

**The first two are open, since their mend was wrong.** `ca6eaa2` had replies wait for a raise, listed every short `READ` as an effect, and took a thread that sends a `READ` to have cleared its pages. The simulator passed it, but on real mounts
a reader got zeros in one save of 10,000, with no fault at all. `ebda530` takes all three back; which one did it is not known. The simulator excuses those very zeros, so **a change here needs minutes of saves on real mounts.**

For the last we first refused the `READ`, even of one page. The simulator soon had a program get `EAGAIN` and another `SIGBUS` on a good page: we cannot know that a request is a read-ahead.

**What is left** is a fault or a `splice` that asks for a single page past the end, and is crossed. The request does not say which of the two it is. An error would be right for the fault
and wrong for the `splice`, and zeros are wrong for both but lose nothing. That is [exception 6](../docs/semantics.md#what-fuse-cannot-give).

At first a file with a store to such a page was not judged at all, which left out a file in one seed of 170. Now only that store may be missing.
