# A hot directory's permissions, without its holder

**Problem.** A publish put 18 requests to a hot directory's holder, whose one thread was the limit of `hotdir`; and on `farm`
they made `rename` and `unlink` the slowest calls. Half were `GETATTR`s, with which the kernel checks the directory's permissions. Those hardly ever
change. But the same request serves `stat`, which needs the true mtime, and the protocol does not say which it is for.

## Telling a check from a `stat`

| option | |
|---|---|
| Let the mtime of a hot directory move in coarse ticks | A relaxed mode: a poller would miss a frame. Not built. |
| Do without `default_permissions`, and check in the node | The kernel would then use cached names unchecked, so none could be cached under a `2770` directory; and [the gate](kernel-caches.md) rests on those checks. Not built. |
| A promise of stillness from the holder | Built earlier, and [slower](hot-directories.md). |
| Have the kernel keep the mode valid and the times not | It has a mask for just that, but every reply clears all of it. |
| **Read the caller's system call in `/proc`** | Chosen. In `open`, `rename` or `unlink`, a directory's attributes can only be for a check. Anything else, or no answer, goes to the holder. |

The look is made on the event loop, since a trip to another thread costs as much as asking the holder. It takes 2.8% of a node's time on
`farm` flat out. Its worst case was a surprise: the workers of `io_uring` show the call during which they were started, and have to be left out.

## Keeping the permissions

A promise for so many milliseconds would be used up in the holder's queue just when it is needed, and would make each `chmod` wait it out.
So the permissions have a lock of their own (`names/access.rs`). A directory that no other node has seen needs none, which spares `tar`.

**A wrong guess:** that the lock need only guard what the node *remembers*, and could be fetched in the background while single answers went
straight to the kernel. The kernel can act on such an answer late, or drop the next, unless a recall comes between them. The fault test
failed in eight runs of nine, nearly all for an old mode. Now no answer of a holder's is used without the lock.

## Fewer questions

- Nobody can take a name away without the file's lock. So a node that gave a name, and still has that lock, answers for it itself.
- A lookup for `unlink` or `rename` fetches the file exclusively at once, and not shared first.
- A listing that has reached the end does not ask again to be told so.
- **Tried and undone:** renaming with no question before the swap. Two tests caught it: a node then keeps files locked for a holder that has
  been silent for seconds. The question is skipped only if the holder has just answered the kernel's own lookup.

## The holder that would not stay

With all that, `hotdir` gained less than the count of requests promised, and a profile showed the holder changing six times a second. Two causes:

1. It gave up after 128 questions without a change, and 256 threads ask that many in one burst. The allowance can now be saved up.
2. The table of hints had one place for each hash, so one rename in 1,024 had its two names push each other out, and took the directory's lock.
   The first guess had been lost races. Logging why each holder ended settled it in one run.

| 64 nodes | `hotdir`, a second | requests a publish | `farm` at 40,000: p99 | of mutations |
|---|---|---|---|---|
| Before, `fe274e2` | 7,291 / 6,898 / 7,007 | 18 | 10.6 / 5.44 / 5.50 ms | 15.2 / 8.32 / 8.19 ms |
| Permissions and names, `4796d81` | 11,953 / 11,220 / 12,328 | 8.3 | 4.74 / 5.05 / 4.86 ms | 5.18 / 5.82 / 5.38 ms |
| A holder that stays, `ea219d4` (one run, on another machine) | 14,793 | 8.3 | | |

The first two rows are three alternate runs on a quiet machine, `farm` without [trails](trails.md). The final figures are in [performance](../../docs/performance.md).
Making holders sooner and keeping them longer (200 ms and 1 s, for 20 and 250 ms) changed nothing: 4.35 / 4.35 / 3.97 ms against 4.06 / 4.22 / 4.16.

**The holder's thread is still the limit.** Nearly half of its time is in `send`, and three quarters of that is waking the asker's core. Handing the writes to other
threads might double the rate on one machine, and would do little on a network, where a send wakes nobody.

## What it cost later

A directory's permissions outlived the directory, since the sweep freed it without their lock ([bugs](../bugs/README.md)). The sweep now takes that lock for any directory
that another node may have seen. `trees`, which removes little else, fell from 53,600 / 49,600 / 49,100 operations a second to 47,800 / 43,700 / 45,400 in three alternate runs
(`b440366` against `961d092`). Other mends lie between those commits, but this is the only one that adds messages there. A right answer comes first.
