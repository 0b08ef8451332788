# A mount that was changing hands showed a false end of file

Found by a tester (a model).

## How it showed

Another node's synced append had returned. On a mount with `--rejoin` that was waiting for a successor, a load of those bytes died of `SIGBUS`, and `copy_file_range` returned 0. No job was barred.
In an upgrade a `cp` also got through to a running program, which was then killed.

## Cause

An extender waits for the nodes that have the file pinned, and a writer asks those whether they run it. A node that has left or is fenced is not among them, but its kernel lives on, and goes by its old size without asking.

## Fix

**In an upgrade the trustees stand in for that kernel.** They learn which files it runs. They keep an extender waiting until the successor has raised the size and ended the trust.
That wait ends after 5 s, since a truncate of a mapped file keeps a lock that the successor needs.

**Otherwise the watchdog hides the ends** (`watchdog/ends.rs`), and so it does a second into a slow upgrade. A fault or a copy then sends a request, which waits. The successor stops it before it looks at any size.

| When to hide | Outcome |
|---|---|
| Whenever the lease lapses | Not built. A node that wakes would have to undo it in the middle of its calls, and [it has killed appenders before](a-hidden-end-killed-appenders.md). |
| In every hand-over | Not built. A logger's append would be placed at 2^62 by its kernel, and each upgrade would cost a `stat` of the node's own for each file. |
| **Once the node has ended, or its recoverer has told the watchdog of the fence** | Chosen. It never serves again in either case. |

`FIONREAD` asks nobody, and truncates its answer to 32 bits. So the hiding size has the low half of the true one.

A watchdog that knows of a fence also kills a node that runs on for 10 s without ending. Before that, a hung node was never replaced.

## Cost

An append to a file that an upgrading node has open waits for that upgrade. A recovery can take 0.1 s longer if the dead node's watchdog does not answer. After a fence the successor has one size to lower for each file that is open for reading:
with 8,000 of them a takeover took 4.1 s and not 1.4 s, in one run of a debug build. Until then `statx` with `AT_STATX_DONT_SYNC` shows the hiding size.

## What is left

The old end stays after a fence if the file is open for writing on that machine, since an append would go by the hidden end. It also stays while the machine is cut off from both the disk and the other nodes, so that nobody there knows of the fence.

## Test

`tests/rejoining/ends.rs`, and `a_node_that_hangs_is_replaced_once_it_has_been_fenced`.
