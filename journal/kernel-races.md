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
  [semantics](../docs/semantics.md). But the failure was no race at all: while a `truncate` grows a file the kernel caps `stat` at its own size, every time.
  The test of a waiting truncate had only shrunk.
- `link` failing with `ENOENT` looked like one more discarded reply. We blamed our own made-up link count of 1, which the kernel counted down to 0, and mended that. It came
  back once in 49 runs, so the first thought was probably right as well, and a new count of links is now news.

Three mends rest on reading and on the failed seeds passing, with no test that forces them: that link count, a second `ESTALE` for a caller that had had
its one, and entries moved by an exchange of directories that lost a race.

## Not ended

`link` still says `ENOENT` now and then (3 runs of 92), after both mends above. And `ESTALE` still reaches a caller that has waited for seconds (3 of 12 runs on
48 nodes), though the time that a request waits no longer counts against its retry. Every guess made by reading alone has been incomplete, and every test that
holds a step has settled its case. `calls/retries.rs` now infers where a system call stands from five separate signs; one record for each call should replace them.
