# What the kernel does after we have answered

**Problem.** The longest fault test twice saw two nodes win the same `rename`. A cause was found and mended, but its regression test passed without the
mend. And once the test also changed modes, moved directories and reached 40,000 calls a second, 40 of 93 runs failed. Nearly all had one root. Our model
was that a reply takes effect when it is written. In truth it takes effect when the *caller next runs*, and only if nothing has touched the inode since the
caller asked. The simulator's kernel has neither fault, which is why 100,000 seeds saw none of this.

## Two names, one inode

The kernel settles a rename by itself if both lookups find one inode. The old guard remembered each thread's last two lookups and the last cached name,
with a time limit: three heuristics, each added for a failure. Racing loops never showed whether it was complete.

What did was to **hold the rename at each of its lookups in turn**, for each of six things that the kernel may know of the two names, and let another node
overtake it there. That fails on the old guard in under a second, by a second cause: a file that was last seen under the target's name, through a link.
The rule is now one bit for each inode, *has it ever been told under another name*, and needs neither threads nor a clock. A hard-linked file pays a look in
`/proc` at each lookup. Clearing the bit after a while was considered, and has a hole for as long as a lookup can wait, which is a recovery.

## A directory's one entry

To learn a directory's new name the kernel must move its entry, gives up if a lock is taken, and retries the call once.

- *Drop the old entry first, waiting up to 50 ms.* The old way. An entry in use is not dropped, and `ESTALE` reached programs in 7 runs of 12.
- *Always answer with a stand-in.* The directory would never be cached again, and a working directory in it would lose its path.
- *Risk the move once for each system call, and then give a stand-in.* Chosen. The kernel does not say that it has started again, so the call's number and
  arguments stand for it, and the `GETATTR` that follows a success shows that the entry has moved.

The kernel also moves the entry that *it* looked up, which may not be the file that we renamed. If that entry has validity left, the rename's reply waits it out.

## A new mode

An invalidation makes the kernel discard replies that are in flight, and a permission check then uses whatever mode it had. Two changes in a row, and that
mode was never true during the call: 5 runs of 12 failed so.

- *`ESTALE` whenever an invalidation crosses a reply.* There is one retry, and a third change defeats it.
- *Hold every recall for a fixed time after a new mode.* 10 ms is too short under load, and 200 ms makes `chmod` crawl.
- *Invalidate nothing while the mode is news, and have a recall wait until the threads that carry it have run,* which `/proc` shows. Chosen (`cache/news.rs`).

## Wrong guesses

- A stale size from `stat` was put down to a race between threads, then to a window in newer kernels. That window is real, and is in
  [semantics](../../docs/semantics.md). But the failure was no race at all: while a `truncate` grows a file the kernel caps `stat` at its own size, every time.
  The test of a waiting truncate had only shrunk.
- `link` failing with `ENOENT` was put down to our own made-up link count of 1, and then to a discarded reply. Both mends were made by reading, and
  after both it still came in 3 runs of 92. `ESTALE` after a long wait was put down to the time that a request spends with us, and also came back.

Every guess made by reading alone was incomplete, and every test that held a step settled its case. The last two follow.

## The count of links

Hold an `unlink` in the node, and start a `link` of the same file by another name. Let a second node remove the first name and put it back, with a `stat` in
between. The kernel has now been told the truth, 1, takes one off when the `unlink` returns, and refuses the `link` without asking. No reply was lost, so no care over
replies could have helped, and the test fails every time.

| option | |
|---|---|
| Tell a large count in every reply to a lookup | A `stat` overwrites it, and must. |
| Correct the count after the `unlink` | No notification sets it, and the `link` is next in line for the inode's lock. |
| Answer the `unlink` with `ESTALE`, and give its retry a stand-in | The request does not say which inode the kernel has, and every `rm` of a link would walk its path twice. |
| Give every `link` a stand-in | That replaces the source's entry, so a plain `ln a b` would mark open files "(deleted)". |
| **Let one name, the first, use the real inode for `link` and `unlink`, and give the others stand-ins** | Chosen. If the kernel counts to zero, that name is gone, and `ENOENT` is true for it. |

The price is that a file's other names are never cached: each use costs a lookup and a look in `/proc`. Counts of links need no longer be news, so that code went.

## The second `ESTALE`

A thread counted as retrying for two seconds, not counting the time of its requests. But in a partition it waits in the *kernel*, for a directory that another thread
has locked. The record lapsed, and the thread was sent back again. Now the time does not run while `/proc` shows it blocked, and it is counted in looks, so that
a pause of the node does not use it up.

Writing out a call's stages as one type, in place of five separate signs, showed two more ways, and each test failed at once:

- A moved directory may be told twice, because the kernel asks twice when the name had an entry. If the path *begins* with that directory, the retry looks the same.
  What differs is that the kernel forgets the first answer only in the harmless case, so the second telling now waits for that `FORGET`.
- A retry holds the files that it finds, but not directories. One that goes a second time is now `ENOENT`.


## What a review of those two found

Each of these was first made to fail on a real mount ([bugs](../bugs/README.md) has the tests).

- A `link` through a stand-in answered with the real inode. The kernel takes the size in such a reply however late it acts on it, which had been safe only because
  the call locked that inode. It undid a `truncate` 7 times in 4 s. The reply now names a stand-in too.
- A `FORGET` does not say whose reply was thrown away, so now one thread at a time may try to move a directory's entry.
- A `GETATTR` shows that the entry has moved only if its thread has looked nothing else up since.

One is left, and is in [semantics](../../docs/semantics.md): a retry that *starts* in the moved directory asks about it first, just as a walk does that has moved it.
We found nothing in the requests that tells the two apart.

## A rename that must not replace a symbolic link

The hour of faults had one such rename lose with `EEXIST`, not `ENOENT`. A lookup of its new name is answered "absent", so that the file system judges; but only
regular files were, since a link may also be a step on the way. Sending the call back was considered, and fails when the kernel is only checking an old entry, for it then
swallows the error. So a link came to count as the end if its name was nowhere else in the two paths.

That traded a lawful error for a wrong one: if another link on the way *expands* to a link of that very name, a rename that should succeed got `ENOENT`. We had
written that down as reasoned and never seen. A test of five lines showed it every time.

| to tell the end of a path from a step on the way | |
|---|---|
| By the names in the paths | Wrong, as above. |
| Walk both paths ourselves | A second path walk, with mounts and foreign links, which can disagree with the kernel's in just the races that matter. Not built. |
| Have another thread open the parents | They are locked by the caller, who waits for us. |
| **Read the caller's stack in `/proc`** | Chosen. The kernel looks the last names up in a function of its own. If a kernel shows neither that nor the walk, we tell the truth, and the worst is `EEXIST`. |

It serves directories too. It cannot tell the old name from the new, so equal last names still go by a restart.

**A wrong guess:** running those tests beside a load of 64 nodes made an old one fail, and we took it for the new code's fault. The old code failed too. It relied on a
*glance* at the caller, which is skipped after a slow one. Our first mend, to record the source's name on the real inode, passed a new test that held each step and still failed the
old one: a log showed the kernel forgetting the inode between its two lookups of the target. The file is now remembered by the thread that is after it (`Claims`).

## A guess that showed

A lookup that cannot get a file's attributes within 30 ms answers with a guess that has no validity, so that the directory is not held up. The hour of faults on
`5286525` had one `stat` in 154 million calls return the guess's mtime of 0. **The wrong belief** was that an answer with no validity can never be seen. We now think that
the kernel stores the next reply's validity before its contents, and that a `stat` fell in between. That is inferred. It has since been [reproduced in the simulator](../bugs/stat-showed-mode-0.md), and a guess now never gets a timeout.

| option | |
|---|---|
| Never guess, or not within a lease of the last validity | The lookup then keeps its directory locked, and other files in it wait for a dead node. Not built. |
| Treat what replaces a guess as news | It would also bring in the pausing of writers and their restarts. Not built. |
| **Repeat the last times told, and give what replaces a guess no validity for 0.2 s** | Chosen. It narrows the race and does not close it. Its cost is not measured, and it has not had an hour of faults. |

## Rights, checked again under the lock

The kernel checks the sticky bit and a file's owner and group against what it looked up, and another node can change those before our call locks the file. Held-step tests
removed another user's file from a sticky directory, and a stale group let an owner set its id.

- *Read the owner first, then make the change.* The old way, for owners. The two steps take the lock separately.
- *Send along the file that the kernel judged, and start again if it differs.* The request does not name it, and there is only one restart. Not built.
- *Ask the caller's `Rights` while the file is locked.* Chosen (`fs/src/rights.rs`). `/proc` is read only for a caller whom the request's own user and group would refuse.

Permission to read and write is still only the kernel's to check.
