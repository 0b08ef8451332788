# A mount that was changing hands showed a false end of file

Found by a tester (a model).

## How it showed

Another node's synced append had returned. On a mount with `--rejoin` that was waiting for a successor, a load of those bytes died of `SIGBUS`, and `copy_file_range` returned 0. No job was barred.
In an upgrade a `cp` also got through to a running program, which was then killed.

## Cause

An extender waits for the nodes that have the file pinned, and a writer asks those whether they run it. A node that has left or is fenced is not among them, but its kernel lives on, and goes by its old size without asking.

**A copy** reads the size in `generic_copy_file_checks`, and cuts its length to nothing. It then waits at the [read gate](../decisions/read-gate.md) (`rw_verify_area`), and returns 0 with no request (`vfs_copy_file_range`). That is so in Linux 6.1 and 7.3.
So the gate has the call in hand, on any machine, but a size that is raised then comes too late. The gate can only let it go on or fail it: no signal but a fatal one ends the wait, and nothing restarts it (`fanotify_get_response`).
And its event is the same as a `read`'s, with no offset and no length. **A fault** past the old end dies of `SIGBUS` in the first lines of `filemap_fault`, which is an error and no wrong answer.

## Fix

**A read that has waited at the gate fails if its file may have grown unannounced.**

- A successor compares each open file's size with the kernel's, and marks the larger ones in the tables before it raises them. Before it answers any program, it fails the waiting reads of those files. A file that it cannot open counts as grown.
- A mount that ends cannot know what has grown. Its watchdog fails all the waiting reads, unless it has raised the sizes within the lease's margin. That this copy returned 0 without `--rejoin` too had been overlooked.

Three things keep the error rare.

- **The writers of a followed file wait for the successor.** A node pins `Lock::Tails` for each file that has been open for reading for 0.1 s. While that node is [retained](../decisions/retained-locks.md), no write to the file returns, and [none begins](a-pause-killed-readers.md).
  A successor that has raised the size, and then finds the node still retained, knows that the growth was announced.
- After a kill the gate stays open until the lease would have ended. Until then a read sends its request, and waits behind the gate.
- In an upgrade the trustees keep extenders waiting, as below.

| In place of that pin | Why not |
|---|---|
| The pin of the open file | The keepers cannot tell it from a cached lock. Every log that the dead node had just read would wait, as would half of those that it follows in `farm`. |
| Wait before the change, which would need no proof | An append may have been made before the fence, and be waiting to announce itself. |
| Spare the reads that came within the lease's margin | It takes the time of each event, which fanotify does not give. A reader that sleeps for a second would fail at many kills. |

## The first fix

**In an upgrade the trustees stand in for that kernel.** They learn which files it runs. They keep an extender waiting until the successor has raised the size and ended the trust.
That wait ends after 5 s, since a truncate of a mapped file keeps a lock that the successor needs.

**Otherwise the watchdog hid the ends,** which it no longer does. A fault or a copy then sent a request, which waited. That left out the files with a writer on that machine, since an append would go by the hidden end, and every machine that was cut off.
It also showed [4 EiB](a-takeover-of-many-files-was-slow.md), and made a takeover with 8,000 open files last 4.1 s and not 1.4 s, in one run of a debug build.

| When to hide | Outcome |
|---|---|
| Whenever the lease lapses | Not built. A node that wakes would have to undo it in the middle of its calls, and [it has killed appenders before](a-hidden-end-killed-appenders.md). |
| In every hand-over | Not built. A logger's append would be placed at 2^62 by its kernel, and each upgrade would cost a `stat` of the node's own for each file. |
| **Once the node has ended, or its recoverer has told the watchdog of the fence** | Chosen then. It never serves again in either case. |

A watchdog that knows of a fence also kills a node that runs on for 10 s without ending. Before that, a hung node was never replaced.

## The levers

| Lever | Verdict |
|---|---|
| Fail every read that has waited at the gate, if its file has grown unannounced | Chosen. By itself it would fail a reader of a shared log at many kills. That `tail -f` would be one was a wrong guess: it waits in `fstat`. |
| The same, but only for a thread that is in `copy_file_range` | It ends the bug and fails nothing else. The event can name its thread (`FAN_REPORT_TID`), which sleeps until it is answered, so the first number in `/proc/TID/syscall` is exact. **That is a new look through `/proc`, which the project forbids.** |
| Hide the ends of files that have writers too | An append takes its offset from the size before it asks (`generic_write_checks`). Every logger would be left at 2^62, or [killed](a-hidden-end-killed-appenders.md). |
| The same, with the inode's lock held until the size is back | It takes a sleeping process for each file, and an `open` that a paused node cannot answer. |
| Raise the end of such a file by one byte | The copy would send a request. But each logger's offset would be one too large after any fence, though nobody has overtaken it. |
| Go by the `GETATTR` that each cached `read` now sends | It tells a read from a copy, but only after the gate has let both go on. |
| Extenders tell the watchdog the true size | It needs a new protocol, and does not reach a machine that is cut off. |
| Extenders wait for the successor | Without end, if none comes. With a limit it makes the error rare. |
| [Freeze the jobs](../decisions/freezing-the-jobs.md) | It takes the operator. |

## Cost

After a death, the writers of a file that the dead node was following wait until its successor serves, or for 3 s. While any node is retained, the first write to each file that other nodes have heard of asks one keeper.
A file that is opened, read and closed within 0.1 s costs no message. An append to a file that an upgrading node has open waits for that upgrade.

A read gets `EPERM` if its successor is late, or if its file had no pin. A load past the old end then gets `SIGBUS` until the successor serves, where a hidden end had let it wait.
To hide the ends once the retention has run out would trade that error for a false size in `statx`, so it was not built. Nor can the extender tell the watchdog the size: a successor is late because its machine is cut off.
A read that was waiting when a fenced mount ends gets `EPERM`, and no longer `ENOTCONN`, since the gate has no other error.

## What is left

A thread may read the size, and then stand still before it reaches the gate, until the successor has raised the size and opened the gate. It sleeps nowhere in between, so that takes a kernel that preempts itself, or a stalled virtual processor. Nobody has seen it.

Only Linux can end that, by reading the size after `rw_verify_area`:

1. Between the two the thread holds no lock, and has sent no request and no event. So nothing can wait for it, as `fuse_file_llseek` can be waited for.
2. When it arrives, its event is that of a read which has just begun on a healthy mount, and no time bounds its delay.
3. So a lever must fail such reads at any later time, or wait until each thread that has the file has called again (terms 1 and 2). Or it must look where each thread is (term 5), or kill every job that has the file open, though they outlast a pause today (term 6).

NFS and CephFS pass through the same check, so their copies end at the size that the client has cached.

## Test

`tests/rejoining/ends.rs`, `on_a_paused_and_fenced_node_neither_sendfile_nor_an_asynchronous_read_finds_an_old_end`, and `a_node_that_hangs_is_replaced_once_it_has_been_fenced`.
